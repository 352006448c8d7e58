# One odd key failed a batch deletion for good

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** Before the freeze, a batch with a name that MinIO cannot have got a 503 at every try, and its later keys stayed.

**Cause.** The first refusal ended the batch, and a 400 after other deletions is turned into a 503.

**Fix.** A lasting refusal by the legacy bucket is reported for its own key. No write of an empty key is sent at all: the key `/` loses its slash, and MinIO would take the request for DeleteBucket.

**Test.** `a_batch_goes_on_past_a_refused_key`.
