# A purged file was in the way of a folder (open before the switch)

**How it showed.** An owner purged the file `model`, which no listing then showed. Her commit of `model/config.json` got a 400, since that file was in its way.
So did a file in the place of a folder whose files had all been purged.

**Found by.** A tester of the core.

**Cause.** A purged file stays in the tree, since it comes back with its bytes, and the check looked only at the tree.

**Fix.** If all that is in the way has been purged, the commit deletes it, on condition that no file has come back since (`catalog/src/path_conflicts.rs`).

**What is left.** Before the switch the legacy hub still has the file, so a gateway would have to add deletions to the commit that it forwards, and no
transaction could make those depend on the tombstone. We tried it, for a large file in the way of a folder, and the script then holds. But we also uploaded that file again while the commit was on its way.
It came back and was read, and the commit then deleted it, although nobody had asked for that. The hub's only condition is the parent, and an upload moves no branch.
That is worse than the refusal, so it was undone. The refusal loses nothing, and says that a purged file can be deleted by its path.
A folder whose files have all been purged is still listed, as an empty one.

**Test.** `purged_files_are_in_the_way_of_no_file_or_folder` and `a_purged_file_that_comes_back_in_time_is_not_pushed_aside`. For what is left,
`lab/scenarios/known-issues/stuck/purged_file_blocks_a_folder.py`, which is expected to fail.

**Cost.** One more read for a commit that would have been refused.

**Closed.** [A purge now waits for the switch](../purge-after-the-switch.md), and that script has gone.
