# A restore deleted a bucket again, if a collection had run

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** A restore that was meant to bring a deleted bucket back deleted it again, and advised `tessera undelete`, which refuses buckets.

**Cause.** Deleting a bucket logs nothing, but the collector logs every retired incarnation.

**Fix.** A restore repeats only what can be undeleted, so never a bucket's deletion. The entry still explains keys whose chunks were swept, and the restore names those.

**Test.** `a_deleted_bucket_comes_back_although_a_collection_has_logged_its_end`.
