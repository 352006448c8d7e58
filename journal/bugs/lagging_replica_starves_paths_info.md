# A lagging replica starved `paths-info` on a busy branch

**How it showed.** The legacy hub's reads lagged by two seconds, while four clients committed through a gateway. A writer's `get_paths_info` got a 503 after two minutes.

**Found by.** A test of the fix for [`stale_replica_skips_a_copy`](stale_replica_skips_a_copy.md), which caused it.

**Cause.** In its turn, the read tried only the heads that the hub showed. The branch had left them all, and the next commit moved it again before the replica caught up.

**Fix.** The read also tries the commit that the last turn made, which the hub must confirm like any other. It then ends its turn, and waits until the replica has that commit (`hub-takeover/src/forward/preupload_check.rs`).
To keep the turn until the replica shows the head would hold up every commit for that long.

**What remains.** A replica that takes longer than a request is held still fails the read.

**Test.** `the_library_is_told_of_paths_on_a_busy_branch_whose_reads_lag` and `the_library_waits_for_a_replica_to_get_the_confirmed_head` in `lab/scenarios/tests/migration/commits.rs`.
`the_library_does_not_compare_a_copy_at_a_commit_that_the_branch_has_left` now moves the branch once more, so that the last turn's head is stale too.

**Cost.** Such a turn has one more refused write, and the read asks again four times a second while the replica lags. It still waits for the commits that are ahead of it.

**A longer lag.** After 30 s the read used to begin again with a newer head, which the replica lacked too. It now keeps its head for 110 s, unless the name has gone to another repository (`the_library_waits_for_a_slow_replica_to_get_the_head_that_was_confirmed`).
