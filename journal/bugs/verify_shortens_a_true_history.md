# False lists made `verify` shorten a true history

**How it showed.** Version 0.1 had copied a history without merges. During `verify` the hub's lists lacked one commit, which was then dropped from the stored history for good. Two false answers in a row were enough.

**Found by.** A tester of the fixes.

**Cause.** [The correction of flattened histories](upgrade_keeps_flattened_merge.md) believed any shorter history, and no history may grow back, since later commits are built on its length.

**Fix.** The correction is undone, and `verify` only reports the difference. To demand a merge, and the same length for each ref, would not have been enough:
lists that omit a commit below the ref, while the ref's own list has it, look just like a merge.

**Test.** `false_lists_do_not_shorten_a_history_that_version_0_1_copied` in `lab/scenarios/tests/migration/first_release.rs`.

**Cost.** Flattened histories stay as they are, and need a waiver.
