# The switch changed every file's date

**How it showed.** A clean-up that kept the two newest checkpoints by `pushedAt` kept the two oldest after the switch. A
duplicate reset the dates too.

**Found by.** The review of 89b5310.

**Cause.** `pushedAt` was the date of the file's root, which is made when the file is copied.

**Fix.** Once a repository's files have been copied, the hub's date for each is kept in a record beside its root. A
duplicate keeps its source's dates in the same way. The record names its root, so a file that is purged and uploaded
again is new. `migrate verify` adds the dates that are missing, also in repositories that an earlier version switched.

**Test.** `a_file_keeps_its_date_through_the_switch_and_in_a_duplicate`.

**Cost.** A new table, `pushed`, with one small record for each large file that was migrated or duplicated. Migration
lists a repository's large files once more. It was not measured.
