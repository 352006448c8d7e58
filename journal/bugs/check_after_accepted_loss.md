# `check` exited with 0 after a loss, while a lost file read 404

**How it showed.** After `etcd accept-loss` and `backup take-over`, `check` reported no damage. The runbook said that it names the files
that must be uploaded again.

**Cause.** The commit, its path and its root were all among the lost writes, so what remained was a sound, older store. Only packs are left
of such a file, and they name no repository, path or file. A small file leaves nothing at all.

**Fix.** No check can name those files from what survives, and this one still does not. Until the hold is released it now says that they
were not checked, and the runbook says who must push again. Its exit code is unchanged, since it is the same after every restore. Naming
them would take a log of every commit outside the metadata.

**Test.** `a_check_after_a_takeover_says_that_it_cannot_see_lost_writes`.

**Cost.** One more field in the report, `may_lack_writes`.
