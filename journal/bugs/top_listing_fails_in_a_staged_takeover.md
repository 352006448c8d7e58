# The top listing failed in a staged takeover

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** Once one repository of 1,000 owners had switched, `aws s3 ls` of the bucket got a 503 after 19 s.

**Cause.** The root's listing looked into each top folder for keys of its own, one after another, although the folder was in the answer already.

**Fix.** It is told which common prefixes the other repositories have given, and looks into none of those. With a MinIO that takes 25 ms, the listing takes 2.5 s in a debug build.

**Test.** `a_listing_looks_into_no_top_folder_that_it_shows_already`.
