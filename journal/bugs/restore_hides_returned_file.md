# A restore let a repository switch without a file that had come back

**How it showed.** A file was purged in a repository that had not switched, and a backup was made. Its owner then committed it again through a gateway. After a restore, that commit was migrated
without the file, and `verify` said that the legacy hub could be turned off.

**Found by.** A tester of the operator's tools.

**Cause.** The restore brought the tombstone back, while the hub kept the commit. A purge from after the start was trusted to have been ended by any later upload.

**Fix.** If the file log shows that an upload undid the purge whose tombstone was restored, or a later one, a commit that holds the file blocks the switch as `pushed-after-purge` (`collector/src/undone_purges.rs`).
The owner uploads it again, or purges it again. The tombstone is not simply removed, since the logged upload may have failed, and the file may be a leaked secret.

The log still lacked a return that was made while every cell was full, or over 90 days ago. Now no file comes back without its entry, and no collection removes that entry.

**Test.** `a_restore_lets_no_repository_switch_without_a_file_that_came_back`, and `a_file_that_came_back_blocks_the_switch_although_its_purge_was_repeated`,
which an attack on the first fix led to. That fix also missed a file of at most 2 KiB, whose root holds its bytes, since the log had no entry for one. It now has one that lacks the root:
`a_file_that_came_back_blocks_the_switch_although_its_root_holds_its_bytes`.
The last two cases have `a_purged_file_does_not_come_back_while_no_cell_can_log_that` and `a_file_that_came_back_blocks_the_switch_however_long_ago_that_was`.

**Cost.** A takeover makes a few reads for each purge that was undone. The file reads 404 until it is uploaded again, and the obstacle may name a commit from before the purge.
Bringing back a purged file now writes to a cell however small the file is, and gets a 507 while every cell is full.
Each return leaves one small object for good, which every collection lists and every restore reads.
