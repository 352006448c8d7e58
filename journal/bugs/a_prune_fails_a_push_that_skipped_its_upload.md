# A prune failed a push that skipped its upload

**How it showed.** A push was told that the repository had an old file, and so did not send it. A prune took that file, and the commit was refused. Running the push again succeeded.

**Found by.** The manual listed it as a limit.

**Cause.** That answer wrote nothing, so a prune could not know of the push.

**Fix.** The answer first marks the file as an upload does, on condition of its root's version (`store/src/additions.rs`). If a prune came first, the batch is answered anew, and asks for the file.
While the metadata is full the mark is left out, since no commit can follow.

**Test.** `a_prune_leaves_a_file_that_a_push_was_told_not_to_upload`, and `SkipTheOldest` in the simulation's races. `models/prune.pml` has `BUG_SKIP_UNNOTED` and `BUG_SKIP_IGNORES_ROOT`. The recorder no longer excuses it.

**Cost.** One write for each 250 files that a batch skips. A skipped file that no commit follows is kept for a day more. Not timed.
