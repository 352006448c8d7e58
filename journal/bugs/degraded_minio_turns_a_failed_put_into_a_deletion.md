# A degraded MinIO turned a failed PUT into a deletion

**How it showed.** With half of its servers down, MinIO listed a key, denied it, and failed a PUT of it. The import recorded the key as deleted.

**Found by.** A test of a bucket's takeover on a real MinIO.

**Cause.** Two denials of a noted key passed for a deletion, before any listing.

**Fix.** No key is taken for absent while a listing of its own name shows it. It blocks as `unreadable-key`, and its readers get a 503. A server that also leaves it out of that listing is still believed.

**Test.** `a_key_that_is_denied_after_a_failed_put_is_not_taken_for_deleted`.

**Cost.** One listing for each noted or traced key that is absent.

**Still open.** The script `denied_and_unlisted_key_counts_as_deleted` shows a case that remains, and is expected to fail. [`verify` catches it](denied_and_unlisted_key_counts_as_deleted.md).
