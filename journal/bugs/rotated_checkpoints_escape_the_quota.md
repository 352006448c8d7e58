# Rotated checkpoints escaped the quota before a freeze

**How it showed.** An account wrote `latest.ckpt` and copied it to `step-N.ckpt`, again and again. It stored 12 MB under a quota of 2.5 MB.

**Found by.** An attack on a recent fix.

**Cause.** [An overwrite gets the room that it frees](forwarded_overwrite_needs_double_room.md), and a copy within a prefix has no record yet, so the earlier file seems to go.

**Fix.** The quota counts our copies, so each key that a forwarded write gives a counted file must get one. Under a quota, the old server now makes only a copy within a repository
of a file that we do not hold, and a copy onto itself (`must_be_counted` in `buckets/src/copy.rs`). Every other is a PUT through the gateway.
To record the old server's own copy afterwards would have moved no bytes, but the file can have gone by then.

Four more writes broke that rule, and now get their copy too: a copy into a repository that had its file, a write whose record lost a race, one whose record the quota refused, and one whose ETag was no MD5.
[Overlapping writes of one key](overlapping_writes_escape_the_quota.md) remain.

**Test.** `a_forwarded_copy_keeps_its_file_counted`, `a_forwarded_write_that_loses_a_race_is_counted` and `a_forwarded_write_is_counted_whatever_its_etag`.

**Cost.** Under a quota and before the freeze, such a copy moves its bytes, and leaves its source's tags behind. Not measured.
