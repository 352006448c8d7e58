# A retired directory gives a cell another's key

**Found by.** A test of collection and cells, on real processes.

**How it showed.** The operator put `retired = true` first in the settings, as the manual says. The running node then signed for cell 2 with the key of cell 1.

**Cause.** That of [added_cell_never_gets_its_new_key](added_cell_never_gets_its_new_key.md).

**Fix.** The same.

**Test.** `an_added_cell_gets_its_own_new_key_wherever_its_section_stands`.
