# A key that a copy replaced kept its room in the quota

**How it showed.** Before the freeze, a key of 4.5 MB was replaced by a copy of a tiny one. The old bytes went on counting, and a PUT that fitted was refused.

**Found by.** A test of a bucket's takeover on a real MinIO.

**Cause.** When the old server made a copy, we kept our copy of what the key had named before.

**Fix.** That is dropped, as after a deletion. A copy of a counted file [gets a record of its own](rotated_checkpoints_escape_the_quota.md).

**Test.** `a_forwarded_copy_frees_the_room_of_what_it_replaces`.

**Cost.** One more read for such a copy, and one commit if we held its key.
