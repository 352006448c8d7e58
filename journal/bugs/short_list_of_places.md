# A list of places that is too short

The fuzz test found this, in one of 62 runs with fresh seeds. A fixed seed had hidden it, so that test draws its seeds again.

A caller with the disks' key could give a disk a list of fewer than three places. A node that read the list then worked out how many places must deny an entry.
With under two, the subtraction overflowed, which panics in a debug build. With two it came to none, so by reading, an absence needed no witness. No node makes such a list.

Such a list now takes more places than it has, so it proves no absence. The test is `a_list_that_is_too_short_can_never_meet_every_write`. A disk still accepts the list.
