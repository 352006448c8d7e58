# `backup list` failed while one cell was down

**How it showed.** One of two cells refused every request. `backup list` and `backup fetch --id` failed, although the other cell had backups.

**Found by.** Reading the code.

**Cause.** The first error of any cell ended the search.

**Fix.** Both warn of each cell that they could not search, and fail only if they could search none. `fetch` without `--id` still refuses, since that cell may hold the newest.

**Test.** `backups_are_listed_and_fetched_while_a_cell_is_down`.

**Cost.** None.
