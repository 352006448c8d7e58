# A repeated purge let a restore miss a file that had come back

**How it showed.** A file was purged again after the backup, and then committed. After the restore, its repository switched without it.

**Found by.** A tester who attacked the fix of [`restore_hides_returned_file`](restore_hides_returned_file.md).

**Cause.** That fix looked only for the undoing of the very tombstone that was restored.

**Fix.** The undoing of a later one counts too (`collector/src/undone_purges.rs`).

**Test.** `a_file_that_came_back_blocks_the_switch_although_its_purge_was_repeated`.

**Cost.** None.
