# A legacy key that had been replaced kept working

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** The operator replaced a leaked key on MinIO and restarted Tessera with the new one. The gateway still took the old key, and acted for it with the new.

**Cause.** Each start adopted its key, and nothing ended the earlier ones.

**Fix.** A worker tries each earlier key on the legacy server every 5 s, while any is valid. It logs and revokes one that the server does not know, provided that the server takes the present key (`node/replaced_keys.rs`). This also mends older stores.

**Test.** `a_legacy_key_that_has_been_replaced_ends`.

**Considered.** Revoking at the start would shut out an application that has not moved yet, and a mistyped setting would end the right key for good.

**What remains.** A key's record does not say which bucket it came with. If the store has taken over a bucket that the node does not name, the earlier key may be that one's, so the worker only logs the command that revokes it. A store that has left its legacy server has nobody to ask.

**Since then.** From format level six, a worker records the buckets that its key came with, so the key ends beside other buckets too. A new key gets the limits of the earlier ones that had none but its buckets, before it works. To demand the same buckets first let a key that came with one more lose them (`new_key_with_another_bucket_loses_its_limits`). The test is `a_legacy_key_is_replaced_beside_another_bucket_and_hands_its_limit_on`.
