# `backup fetch` called a backup missing while its cell was down

**How it showed.** `backup fetch --id` exited with 3, `not_found`, for a sound backup in a cell that refused requests.

**Found by.** An attack on a recent fix.

**Cause.** With `--id`, [a cell's error became a warning](backup_list_needs_every_cell.md), even if no other cell had that backup.

**Fix.** If the backup is not found and a cell is down or left out of the settings, the command fails with that error.

**Test.** `a_backup_in_a_cell_that_is_down_is_not_called_missing`.

**Cost.** None.
