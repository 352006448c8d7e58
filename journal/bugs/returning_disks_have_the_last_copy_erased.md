# Disks that returned were told to erase the last copy of a trashed pack

**Found by.** A test of own disks under faults, with real processes.

**How it showed.** A compacted pack's replacement was lost, and the disks of the old pack were given up. They returned, and erased the only chunks of a file.

**Cause.** Repair gave a complete holder only live objects, and then ordered the erasure.

**Fix.** Whatever is in the trash is copied too, if a disk that is leaving has it. At worst that leaves a stray.

**Test.** `what_is_in_the_trash_is_not_erased_with_the_last_disks_that_have_it`.
