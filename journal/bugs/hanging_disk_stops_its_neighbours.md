# One hanging disk stopped its server's other disks

**How it showed.** The writes of one of six disks hung. Soon every upload in the cluster failed, while `tessera disks list` showed all six as up.

**Found by.** A test of disk faults.

**Cause.** A write took memory that all disks of the server shared, and kept it until it ended. The calls of the logs needed the same memory, and reads had the same flaw.

**Fix.** Each disk has memory of its own for writes, for the logs and for reads (`disk/src/wire/lanes.rs`). Half of each kind is divided among the disks, and the other half goes to whichever asks first. A call takes whichever it gets sooner.
A disk whose writes have stalled refuses those that would have to wait.

**What was considered.** Equal shares alone leave a busy disk of twelve with room for one pack. The rule of `Budget`, that a holder may have no more than it leaves free, leaves too little for a large pack once two disks hang.

**Test.** `a_disk_that_hangs_leaves_memory_for_its_neighbour_and_for_the_logs` in `crates/disk/tests/disk/load.rs`.

**Cost.** A disk can always take one object each way. So a server whose shares are under 64 MiB can exceed `--memory`, by less than two such objects for each disk. With the default, that begins at eight disks.
