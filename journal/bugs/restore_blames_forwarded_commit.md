# A forgotten commit is taken for a direct push after a purge (open)

**How it showed.** A file was purged before the start, and its owner then committed something else through a gateway. After a restore from before that commit,
the repository was blocked as `pushed-after-purge`, although nobody had pushed directly. So it was after an upgrade, if [version 0.1 had forwarded the commit](upgrade_blames_forwarded_commit.md).

**Found by.** A tester of the operator's tools.

**Cause.** Only a gateway's mark tells its commits from direct ones (`migration/src/purges.rs`). A restore forgets the mark, and version 0.1 wrote none.

**Fix.** None was tried. Without the mark, the hub shows the same as after a direct push that was meant to bring the file back, and going on would leave that file out in silence.
Only a line in every forwarded commit's message would outlive a restore. That would change what the hub's own readers see, and a rebase would copy it into a direct push.
So this stays a refusal, which loses nothing. A second purge or a waiver ends it.

**Test.** `restore_blames_forwarded_commit.py` and `upgrade_blames_forwarded_commit.py` in `lab/scenarios/known-issues/stuck/`, which are expected to fail.

**Cost.** None.
