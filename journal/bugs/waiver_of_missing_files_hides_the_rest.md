# A waiver of `missing-file` covered 20 of 30 files, and did not say so

**How it showed.** The repository stayed blocked after the waiver, by files that nothing had mentioned.

**Found by.** A fault run.

**Cause.** An attempt stops after 20 bad files, so that thousands of missing ones cost little, and said nothing of the rest.

**Fix.** `status` says how many more may be missing, and the waiver says that it covers only those that are named.

**Test.** `a_hub_that_has_lost_every_file_is_released_by_a_second_waiver`.

**Cost.** None.
