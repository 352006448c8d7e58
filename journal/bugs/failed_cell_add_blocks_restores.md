# After a failed `cell add`, a restore asks for a cell that never was (open)

**How it showed.** The new bucket went down as it was being claimed, and no other was added. `backup fetch` and `backup restore` were later refused, since the settings named one cell of two.

**Found by.** A test of the operator's tools.

**Cause.** An older cell is told the new count first, so that no restore can overlook a cell. Nothing lowers that count.

**Fix.** None was tried: another addition may be relying on the same count, and a late request to lower it would hide a live cell from restores. The refusal now names the way out, a section with `retired = true`.

**Test.** `failed_cell_add_blocks_restores`, which is expected to fail.

**Cost.** None.
