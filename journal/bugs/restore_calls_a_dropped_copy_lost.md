# A restore named files as lost, and `check` then passed

**How it showed.** One random run's restore named three files as lost. After `--give-up`, `check` passed. Its record was not kept, so the cause is inferred from a reproduction with the same symptoms.

**Found by.** A random series of operations, and then a script on 0ec98d25.

**Cause.** The legacy hub renamed a repository after the backup, and the operator dropped the copy under the old name. The files were then purged or deleted under the new name, and swept.
The log tied that removal to the new incarnation, and a dropped copy logs nothing, so nothing explained the backup's files. Once the restored workers met the rename again, they copied the files from the hub, which mended the packs.
So nothing was lost, but the purged files were served again.

**Fix.** A removal's entry has the hub's `_id`, by which a restore both [repeats it](../removal-log.md) and explains the missing chunks (`collector/src/unreadable.rs`).

**A wrong guess.** We first thought that a purge could fall between the collector's logging and its mark. But it logs after the mark.

**Test.** `a_restore_calls_no_file_lost_that_went_after_its_copy_was_dropped` in `lab/scenarios/tests/migration/forgotten.rs`.

**Not traced.** The same runs had one series of renames and restores that ended in `went-backwards`, and two that did not end. With this fix, 41 random series of 30 steps all switched by themselves, with the hub's heads.
Their steps were renames, commits, new and deleted branches, backups and restores, with no faults and no deleted repositories. A forgotten deletion of a repository did make a migration wait for ever, and may explain the two. The block is unexplained, and [370 later series](../fault-runs.md#a-search-for-failures-by-chance) did not show it again.
