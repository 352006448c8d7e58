# An undelete left snapshots without their file

**Found by.** Reading the manual's warnings.

**How it showed.** Whoever downloaded a branch while a file was purged did not get that file after its undelete.

**Cause.** huggingface_hub keeps each commit's list of files, and an undelete changed that list without a commit.

**Fix.** An undelete of files gives an empty commit to each branch whose head has one. Pruned files were listed all along, and need none.

**Test.** `a_snapshot_that_was_taken_while_a_file_was_purged_gains_it_after_the_undelete`.

**Cost.** The branch moves, so a writer with a `parent_commit` or a git clone must catch up. The command sends 50 files at a time, and each request makes its own commit.

**What is left.** A tag or a pinned commit stays stale in that cache, since the library asks nothing that could tell it.
