# A full disk never replaced a rotten copy

**Found by.** A test of own disks under faults, with real processes.

**How it showed.** Every scrub found the rot, none could replace it, and `disks list` showed nothing.

**Cause.** A mend was an ordinary write, outside the reserve, and its failure was only logged.

**Fix.** A complete holder mends from its reserve, and so does any disk that replaces a damaged copy. A spare does not, since a volume would take all of it. Nor is an object that only an intent names sent to a disk without room, since that is what a refused upload leaves on the other two. A mend that fails all the same leaves a doubt, also if a read asked for it. See [evidence for copies](../evidence-for-copies.md).

**Test.** `a_full_disk_mends_its_copy_from_the_reserve_and_takes_no_new_volume_there`, `a_damaged_copy_that_a_read_cannot_have_mended_is_left_in_doubt`.
