# A commit that version 0.1 forwarded is taken for a direct push (open)

**How it showed.** Version 0.1 purged a file before `migrate start`, and then forwarded a commit of another file. After an upgrade, that repository was blocked as `pushed-after-purge`.
The operator was told that the commit had been pushed directly, which was false. And `verify` had no note for that file, although it promises one for each that was purged before the start.

**Found by.** A checker of the operator's commands, in [eight of its runs](../fault-runs.md#commit-b1ad6cc3) from version 0.1. Those runs were not traced; the script below gives the same block.

**Cause.** The legacy hub keeps a purged file, so later commits still hold it. This release marks each commit that it forwards, and records where the refs stood at a purge. Version 0.1 did neither.
So every unmarked commit that is dated in the second of its purge, or later, is a suspect. `verify` took its notes from the records that 0.1 had not written.

**Fix.** For such a purge the obstacle now says that the commit was either forwarded by 0.1 or pushed directly, and `verify` has its note (`migration/src/purges.rs`).

**What remains.** The block, for which no fix is possible. The script makes one commit through 0.1, and its twin directly on the hub, where it names the purged file again. The hub shows the same
author, title and tree for both, and 0.1 has written nothing about either. Letting the first pass would let the second pass, and so hide a file that its owner has pushed. The block loses nothing, and a waiver ends it.
A gateway of 0.1 that forwards a commit after a purge by this release has the same effect, and the obstacle then still calls that push direct.

**Test.** `the_operator_is_told_the_truth_about_a_purge_of_version_0_1` in `lab/scenarios/tests/migration/first_release.rs`. The script `upgrade_blames_forwarded_commit` shows the block.
It needs a binary of that version, and is expected to fail.

**Cost.** `verify` makes one more read for each repository. A waiver that was given for the earlier words must be given again, unless its repository has switched.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
