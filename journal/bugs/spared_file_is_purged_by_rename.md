# A file that a purge had spared was taken at the next rename

**How it showed.** In a renamed repository, bytes were uploaded during their purge, which so left them. They were committed, and read 404 after another rename.

**Found by.** A tester of the fixes.

**Cause.** Two fixes met. [One](purge_misses_new_twin.md) lets a purge leave every file, and so write nothing in its own copy. By [the other](backup_during_rename_undoes_purge.md), a copy that has never purged
does not count as a witness to an upload. So the tombstone in the copy under the old name was passed on.

**Fix.** Before the switch, every purge leaves its trace in its own copy before it turns to the others.

**Test.** `a_file_that_a_purge_has_spared_outlasts_the_next_rename`.

**Cost.** One more read for each purge before the switch.
