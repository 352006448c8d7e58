# A URL that is presigned over its body's hash is refused (open)

**How it showed.** Such a PUT got a 403.

**Found by.** A test of the S3 interface.

**Cause.** The `s3s` crate checks a presigned URL only over `UNSIGNED-PAYLOAD`.

**Fix.** None, since it would take a second checker of signatures. Such a URL could be respelled as a signed header, whose canonical request is the same. But `s3s` then demands a date within 15 minutes and knows no expiry, so we would have to check that ourselves. The hash can stand in the query or in a signed header.

**Test.** `known_issue_a_url_that_is_presigned_over_a_hash_is_refused` is expected to fail.

**Cost.** None.
