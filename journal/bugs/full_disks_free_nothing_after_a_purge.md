# Full disks could not compact

**Found by.** A test of own disks in plain use, with real processes.

**How it showed.** After purges, `gc run --grace 0s` freed nothing, and uploads got a 507 for good.

**Cause.** The right to the reserve is a flag of the node's task, and a put did not carry it to the disk. A disk that had just refused an upload was not chosen either.

**Fix.** A put carries the right in a last field, which an older server ignores and a newer one reads as false if it is missing. So it needs no format level. Work that has the right may choose disks that are full.

**Test.** `disks_that_have_just_refused_an_upload_take_a_compaction_into_their_reserve`, `a_put_passes_between_this_release_and_the_last_without_the_reserve`.
