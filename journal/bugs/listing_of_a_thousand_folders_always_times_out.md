# A listing of a thousand folders always timed out

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** On etcd, a page of 1,000 folders of 200 keys got a 503 after 19 s.

**Cause.** Each folder takes a scan, each scan reached to the end of the prefix, and etcd visits every key of a range.

**Fix.** From its fourth scan on, a listing asks only for the names that begin as its last ones did, and widens that when they run out (`keyspace/src/window.rs`).

**Test.** `a_folder_costs_no_visit_of_all_that_follows`, and `a_listing_of_many_scans_misses_nothing` for the answers.
