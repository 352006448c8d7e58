# `check` named no file if a manifest was in a lost cell

**How it showed.** It ended with the bucket's error, so the operator could not learn what to upload again.

**Found by.** A test of the operator's tools.

**Cause.** A manifest was asked for in a lost cell, although a pack's chunks are not.

**Fix.** A manifest whose copies are all in lost cells counts as unreadable. `check` names its file, and nothing is swept meanwhile.

**Test.** `a_check_names_a_file_whose_manifest_is_in_a_lost_cell_until_that_returns`.

**Cost.** None.
