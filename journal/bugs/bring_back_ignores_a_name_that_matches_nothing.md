# `--bring-back` ignored a name that matched nothing

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** `--bring-back OWNER/NAME` for a dataset exited with 0, and the restore deleted the dataset again.

**Cause.** Nothing checked that each name was used.

**Fix.** The rehearsal refuses such a name with exit code 3, and lists what it would remove.

**Test.** `a_name_to_bring_back_that_matches_nothing_stops_the_restore`.
