# Listings failed while a copied bucket switched

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** After `--no-switch`, a listing of a frozen repository of 100,000 keys got a 503.

**Cause.** Our records were searched for a whole page to lay over MinIO's, past all the copies that follow, [16 at a time](listings_fail_after_many_deletions_in_a_takeover.md).

**Fix.** That search ends where MinIO's page does, and leaps over the folders that are in the answer already.

**Test.** `copies_are_not_read_beyond_or_within_what_is_shown`.
