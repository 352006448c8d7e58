# A waiver during a sweep left its mark

**How it showed.** `migrate wait` succeeded, and `verify` then said that a repository's tokens had yet to be tried.

**Found by.** `a_sweep_follows_a_repository_that_is_renamed_or_deleted_before_it`, which failed once on a busy machine. The cause was then found by reading.

**Cause.** A sweep read the waivers twice. If one came in between, the first reading kept the mark and the second ended the job.

**Fix.** A sweep that met an obstacle ends its job only if the mark has gone, and is repeated otherwise.

**Test.** `a_waiver_that_comes_as_a_sweep_ends_leaves_no_mark`.
