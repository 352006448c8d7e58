# Going back to an earlier legacy key locked everybody out

**Found by.** A test of the fixes to buckets, with real clients and a real MinIO.

**How it showed.** The operator replaced key A by B, and then went back to A. Both ended up revoked.

**Cause.** A's token is named for its id, so each start found the revoked one. Nothing told that revocation from an operator's.

**Fix.** The worker that revokes a key also empties the secret in its record. A worker whose settings name such a key gives it a new token with the old rights, once the legacy server takes it. The first token stays revoked, and a node with stale settings brings no leaked key back.

**Test.** `a_change_of_the_legacy_key_can_be_rolled_back`.

**What remains.** The key stays refused if the worker stops between the revocation and the record, if a backup from before the revocation is restored, or if a node of level five starts with it. A key with another id then works.
