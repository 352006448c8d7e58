# A copy whose history version 0.1 flattened may never switch (open)

**How it showed.** Version 0.1 copied a repository with a merge, and a user then committed to a branch that was made at a commit from before the merge. The switch was blocked for good, since "its answers about the history of commit … disagree". Nothing is lost.

**Found by.** A tester of the fixes.

**Cause.** The new commit's true history lacks commits that [the stored history of its parent](upgrade_keeps_flattened_merge.md) has. An import takes that for a false list.

**Fix.** None. A correction by `verify` freed such a copy, but was undone, since it could [shorten a true history](verify_shortens_a_true_history.md). To believe the list would let a false one in as well.
To get out, rename the repository on the legacy hub. It is then copied anew, and switches under its new name.

**Test.** The script `flattened_copy_never_switches` needs a binary of version 0.1, and is expected to fail.

**Cost.** None.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
