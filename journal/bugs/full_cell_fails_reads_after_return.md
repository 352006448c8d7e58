# With full cells, a commit that brought back a purged file made reads fail

**How it showed.** Before the switch, while every cell was full, a commit carried a small purged file inline. The legacy hub made the commit, and the client got a 503.
The repository's listing, its description and that file then answered 507 until there was room.

**Found by.** A tester of the fix for [`restore_hides_returned_file`](restore_hides_returned_file.md), which caused it.

**Cause.** The return was logged only after the hub had made the commit. It could then be neither refused nor completed, and every reader tried again.

**Fix.** The return is logged before the commit is sent, so that gets a 507 and nothing lands (`migration/src/returns.rs`). Afterwards, a full cell no longer stops it.

**Test.** `no_commit_takes_a_purged_file_to_the_legacy_hub_while_no_cell_can_log_that` and `an_inline_file_comes_back_and_is_logged_although_the_cell_fills_meanwhile`.

**Cost.** Such a commit leaves one more small object for good, even if the hub refuses it. A restore cannot tell that it was refused, so the file then blocks the switch until it is uploaded or purged again.
