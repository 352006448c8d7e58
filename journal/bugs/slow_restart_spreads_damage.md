# A slow rolling restart spread one flipped bit to all three members

**How it showed.** One bit flipped in the leader's copy of a root's key. Each follower was restarted in turn, and missed more writes than
etcd keeps in its log. The file then read 404, and health was green.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The guard chose a sound leader only before it filled an empty disk. A member that is far behind is filled from the leader
too, by etcd itself, and then agreed with it.

**Fix.** Before a member starts that is more than 1000 entries behind, its guard compares the other two, and makes the sounder one the
leader. It tries twice, and then starts the member all the same, since the other two may need it.

**Test.** `a_member_that_was_long_stopped_is_not_filled_from_a_damaged_leader`.

**Cost.** Such a start first hashes both other databases, one at a time. A member applies no writes while it hashes, so the group can stall
for that long. That was not timed on a full group. A member that was [paused and not restarted](damage_reaches_both_followers.md) is not covered.
