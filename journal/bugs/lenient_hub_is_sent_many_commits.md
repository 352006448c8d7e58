# A hub that made impossible commits was sent them without end

**How it showed.** A proxy made the hub accept [the commit by which a worker asks where a branch stands](stale_replica_undoes_early_write.md).
In 15 seconds the worker made 224 commits on a user's branch. No hub is known to do this: it must both delete a file that is not there, and
accept an object that was never uploaded. Both stand-ins refuse the commit, also when its `parentCommit` is taken away.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A commit that landed counted as an answer that shows nothing, so the question was put again.

**Fix.** The worker logs an error that names the commit, and sends no other until it is restarted. The repository waits with `went-backwards`.

**Test.** `a_hub_that_makes_an_impossible_commit_is_sent_no_other`.

**Cost.** None on a hub that refuses the commit. On one that does not, each worker's first question still lands, and must be reverted by hand.

**Still open.** The script `lenient_hub_keeps_a_stray_commit` shows a case that remains, and is expected to fail.
