# A member that applied nothing was never replaced

**How it showed.** One bit flipped in a member's index of applied entries. It voted, applied no write, and stayed so.

**Found by.** The review of 89b5310.

**Cause.** The guard compared a member with the others only after a write through it, which never ended.

**Fix.** A member that has kept up with the log for five steps of three seconds, and has still answered no write, is stopped. It
is then replaced [on the usual proof](healthy_member_is_wiped.md).

**Test.** `the_guard_replaces_a_member_that_votes_and_applies_nothing`.

**Cost.** A sound member that is too slow to answer any write in three seconds, for that long, is filled again. That was not seen.
