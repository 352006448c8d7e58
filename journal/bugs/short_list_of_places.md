# A list of places that is too short

The fuzz test found this, in one of 62 runs with fresh seeds. A fixed seed had hidden it, so that test draws its seeds again.

A caller with the disks' key could give a disk a list of fewer than three places. A node that read the list then worked out how many places must deny an entry.
With under two, the subtraction overflowed, which panics in a debug build. With two it came to none, so by reading, an absence needed no witness. No node makes such a list.

Such a list now takes more places than it has, so it proves no absence. The test is `a_list_that_is_too_short_can_never_meet_every_write`.

## False lists

A disk still accepted such a list, and any other that a caller with only the first key sent it. One with a high number outbid the real list for good. Nodes then stopped, and a restore read the logs from the wrong disks.

A disk now refuses a list that has not three to five machines. From the first key alone it takes only a list that it has promised, and only the second key can ask for a promise once there is a list.
A place that has missed a change so hears of it from a worker, and not from the next gateway. Removing a claim takes the second key too. The tests are in `crates/places/tests/places/false_lists.rs`.

The first key can still stop a store, and no rule of a disk can prevent that. Every gateway must be able to write checkpoints and claims, and a false one stops the nodes. A gateway can also write to etcd.
