# A backup made during `cell add` restores that cell closed (not a fault)

**How it showed.** A new cell has weight 0 for five seconds, until every node can read it. A backup from those seconds restores it with that weight.

**Found by.** Reading the code.

**Cause.** Weights go back to the backup, and a record does not say why its weight is 0.

**Fix.** None is needed. `cell list` shows the weight, and `cell weight` changes it. The cell's packs are read, and it takes uploads if no other cell does. The guide now names the case.

**Test.** `a_cell_that_is_restored_in_the_midst_of_its_addition_can_be_used`.

**Cost.** None.
