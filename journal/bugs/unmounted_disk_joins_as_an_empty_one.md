# An unmounted disk joined again as an empty one

**Found by.** A test of own disks under faults, with real processes.

**How it showed.** After `umount -l`, a write made the disk's folder anew beneath the mount point, and repair filled the root file system.

**Cause.** A new volume's folder was made with `create_dir_all`, which made the root too.

**Fix.** Folders are made one at a time, and the root never.

**Test.** `nothing_is_stored_in_the_place_of_an_unmounted_disk`, which now writes to a new folder too.
