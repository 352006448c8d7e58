# A busy branch starved the library's `paths-info`

**How it showed.** Before the switch, two clients kept committing to a hub that took 300 ms for a commit. A writer's `paths-info` by huggingface_hub had no answer in 30 s.
Nor had it one while the hub's route for commits hung.

**Found by.** An attack on the fix of [`stale_replica_skips_a_copy`](stale_replica_skips_a_copy.md).

**Cause.** The gateway wanted a head that the branch had not left by the time that the hub was asked about it, and waited for that answer without a limit of its own.

**Fix.** If the branch has left the head, the revision is read again, and a head that [keeps moving](two_replicas_skip_a_copy.md) is believed. The hub has five seconds for its refusal (`hub/src/forwarded/preupload_check.rs`).

**Test.** `the_library_is_told_of_paths_on_a_branch_that_leaves_every_head` in `lab/scenarios/tests/migration/commits.rs`. The time limit has none.

**Cost.** A replica that moves between all those reads is believed, although it may still lag. So is any replica while a refusal takes over five seconds.
