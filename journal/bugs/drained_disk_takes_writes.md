# A disk that was called drained went on taking writes

**Found by.** A tester who drained disks under a light load of uploads, and then looked at the files.

**How it showed.** In six drains of nine, `disks drain` returned while acknowledged packs had one of their three copies on that disk, and it took more for two seconds.
Switching it off then left those packs with two copies until a repair noticed.

**Cause.** A node opens a volume from a table of disks that is seconds old, or of any age after a pause. Such a volume could be made after the worker had counted none.
A repair that had chosen the disk as a spare before the order could do the same.

**Fix.** A disk that first meets an open volume, or first finds itself a spare, reads its own record, and refuses if it is draining. That read comes after the volume's write, and the worker's count after the order, so one sees the other (`models/disk_drain.pml`).
The node could have looked instead, but then each node would pay a trip for each volume. Now only its three holders do.

**Test.** `a_drained_disk_takes_nothing_from_those_who_have_not_heard_of_the_drain` in `crates/repair/tests`.
