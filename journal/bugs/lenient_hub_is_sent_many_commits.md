# A hub that made impossible commits was sent them without end

**How it showed.** A proxy made the hub accept [the commit by which a worker asks where a branch stands](stale_replica_undoes_early_write.md).
In 15 seconds the worker made 224 commits on a user's branch. No hub is known to do this: it must both delete a file that is not there, and
accept an object that was never uploaded. Both stand-ins refuse the commit, also when its `parentCommit` is taken away.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A commit that landed counted as an answer that shows nothing, so the question was put again.

**Fix.** At first each node stopped after its first such commit, which left one from each (`lenient_hub_keeps_a_stray_commit`). Now [the hub is tried](../trying-the-hub.md) in a scratch repository,
and one that fails is sent none. If one lands all the same, every node stops.

**Test.** `a_hub_that_fails_its_trial_is_sent_no_probe_and_is_believed_only_by_a_waiver` and `a_hub_that_makes_an_impossible_commit_is_sent_no_other`.

**Cost.** One read of the metadata for each probe.
