# Before the switch, a push that changes nothing fails on a busy branch

**Closed.** [A push depends only on its own paths](../rebased-commits.md). The rest of this page is from while it was open.

**How it showed.** While another client committed in a loop, `tessera push` of an unchanged file ended with exit code 5.

**Found by.** A tester who attacked the fix of [`stale_replica_skips_a_push`](stale_replica_skips_a_push.md).

**Cause.** The commit that confirms the head names it as its parent, and loses each race.

**Fix.** [One was tried, and undone](busy_branch_starves_a_push.md). The old bug lost a write, and this one does not.

**Cost.** None.
