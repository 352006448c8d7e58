# The check called a sound file damaged

**Found by.** A test of the operator's tools.

**How it showed.** With one bad sector in each copy of a pack, `check --read-data` named every file in that pack, although some downloaded correctly.

**Cause.** It read the object whole, and a disk fails any read that has a bad frame in it.

**Fix.** On own disks it then asks for each chunk alone. A compaction had the same fault, and so could never drop the damaged chunks. It now saves what is readable, if that has all the survivors, and the next run compacts that.

**Test.** `a_bad_frame_in_every_copy_harms_only_the_files_that_need_it_and_goes_with_them`.
