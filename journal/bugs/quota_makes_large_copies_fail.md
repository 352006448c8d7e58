# Under a quota, a large copy can outlast its client

**How it showed.** Before the freeze, boto3 gave up after 60 s on a single CopyObject that the old server would have made in a second.

**Found by.** An attack on a recent fix.

**Cause.** [The quota's rule](rotated_checkpoints_escape_the_quota.md) sends such a copy's bytes through the gateway.

**Fix.** The gateway still stores the file, so that it counts, but the old server is asked to copy it and is sent no bytes.

**Test.** `a_copy_under_a_quota_is_made_by_the_old_server`.

**What remains.** The gateway reads the whole file, from its own copy if it has one. A copy that asks for a new kind of checksum is still uploaded.
