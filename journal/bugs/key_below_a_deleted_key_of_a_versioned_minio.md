# A key below a deleted key of a versioned MinIO was lost

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** `run` had been deleted in a bucket with versions, and `run/model.bin` written. A gateway served that key, answered 404 after the switch, and `verify` released MinIO.

**Cause.** A delete marker stops MinIO's listing as a key does. Its 404 was taken for no key, so the hidden key got no trace.

**Fix.** The gateway asks whether a folder's name has any versions, which `x-amz-delete-marker` tells. No import records a marker. So in a bucket whose `versioning` or `hidden-settings` was waived, a read that misses asks MinIO about its folders until `verify` has released it.
It does the same while the repository of a folder's name has not switched, which was the same gap in a staged takeover. An inventory may name a deleted key, since MinIO's disk shows those too. The warning and the guide name markers.

**Test.** `keys_under_a_delete_marker_are_kept`.

**Costs.** In those buckets a miss costs two requests for each folder that the gateway has not seen, and gets a 503 while MinIO is down. Importing every marker as a tombstone was not tried: it would store a record for each key that was ever deleted.

**Older stores.** Keys that an earlier release served have no trace. A read or an inventory finds them while MinIO is on.
