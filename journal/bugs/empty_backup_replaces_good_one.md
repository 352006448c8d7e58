# A backup of no records replaced a good one

**How it showed.** The metadata was lost. A node made a new store and refused to serve from it, and the daily backup wrote that
store over a good backup.

**Found by.** The review of 89b5310.

**Cause.** `backup create` never asked whether the store owned its cells.

**Fix.** It [opens the store as a node does](backup_of_rolled_back_store.md). A node whose whole disk is missing makes a new store
that passes every proof, so a backup of another store is moved aside and not replaced. If the new store holds no pack, its backup
is refused, and the earlier file keeps its name.

**Test.** `a_store_that_does_not_own_its_cells_is_not_backed_up` and `a_backup_does_not_destroy_that_of_another_store`.

**Cost.** A backup needs a cell that answers. The files that were moved aside stay until an operator deletes them.
