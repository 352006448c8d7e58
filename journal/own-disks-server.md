# The disk server and its protocol

[The models](own-disks-models.md) gave the rules for one disk. This page is about the code that keeps them: how an object lies on a disk, who decides what, and the wire.
A trial without any of that took 1.3 cores at 20 Gb/s, where Ceph took 7.0. The aim was to add the safety and keep the cost.

## One holder for every medium

The simulation must run the real rules, so they are written once, in `holder/`, over any `Bucket`. On files that is the embedded store's directory, which already
syncs, renames, writes past the cache and keeps a reserve. It gained only direct reads. A separate disk in memory would have been a second statement of the rules, and the tested one would not have been the shipped one.

A bucket's `put` has no step in which to look at a seal. The first model looked again as the object got its name. The code, and now the model, has a seal **wait** for the writes under way, so none gets a name after the seal has been answered.
That needs writes which cannot be dropped half way, so each runs in a task of its own.

Each call is also a value, and whatever carries values is a disk. So the wire, the simulation and a test's faults are one function each.

## Nobody tells a holder what a record says

The first sketch had the calls `seal`, `become_spare` and `erase`. Each would have needed a rule for a caller that is a week late, and `erase` the second key.
Now there is one call, `follow`, on which the holder reads the record itself. A late or repeated call can only make it more current. The price is that disk servers need etcd, which they did anyway for their marks.

Two cases came up that the models do not have.

- **An erased holder and a restored record.** A backup can name a disk that has since erased the volume. It would have taken itself for a complete holder of nothing, and two such would have made an absence.
  So the record with the order stays on the disk for good, and such a disk corrects the record.
  **That first rule was wrong,** as `models/disk_return.pml` showed when it was written afterwards: a disk that had become a spare again no longer had the order, and passed for the complete holder that it once was.
  The rule now is that a disk believes no stay which began before its own copy of the record, unless that copy has it.
- **What an old disk is.** The design called it "a source for repair and nothing more", which would have been a third kind of disk for every caller. Instead it takes a new id, and adds itself to its volumes' records as an incomplete holder.
  The repair already knows those, and completing one copies only what it lacks. The same rule serves a clone, a disk that was given up, and one that a restore did not find.

**A wrong guess:** that a label needs two marks, as in the first model. A swap that timed out can land after the server has drawn the next mark, and the true disk would then have called itself old. That is safe, and costs a needless repair.
The label keeps every mark since the last one that it saw in etcd. For the same reason a disk that is *newer* than etcd never changes its id: metadata that is half restored would otherwise retire every disk at once.

## Checksums on the disk

The pack's own hashes find rot, but only at the node, where the cell no longer knows which holder sent the bytes. A holder that checks can be failed over, and can scrub without the network.

| Where the checksums lie | A read of a range | Why not |
|---|---|---|
| Nowhere | One read | No failover, and the disk must understand packs. |
| In a table at the front | Two reads, or a cache of tables | A second seek on a hard disk. |
| **After each 32 KiB** | One read, of up to 64 KiB more | Chosen. It takes 0.05% of the space. |

Each frame also has the object's length and its writer's checksum. So any one read shows a file that was cut short, and a stamp is the same at every holder and after every repair.
The checksums are never copied out of the way: a reply is sent from between them with `writev`.

## The wire

A connection carries one call at a time, and is kept for the next. A long reply then never delays a short one, and a dropped call simply closes its connection. HTTP would have cost a parser, a body in many pieces
that must be joined, and a signature for each request. We did not measure it. Here the key is proved once, by keyed hashes of two random numbers, and a body is read straight into the buffer that keeps it.

An object that is given other bytes is as good as deleted. But the buckets' contract allows that, so the server refuses it only to a caller without the second key.

Liveness is not a heartbeat. With 1,000 disks, one write each every five seconds would be 200 a second in one partition. One worker asks the disks instead, and writes only changes. What is left is the mark, at 17 writes a second.

## The roofline

No server can do less than move the bytes between the disk and a socket. `tessera-lab measure disk-server` measures that floor, with one thread that makes only those system calls, beside the real server.
The table has three runs of 1 GB with 8 calls at once, on ext4 on a virtual disk, over loopback. The server was a release build without link-time optimisation across crates.
**The machine was overloaded,** with a load of 75 to 105 on 32 cores, and the benchmark ran at a higher priority. The floor itself varied by a factor of two or three between the two sets, so read only the ratios.

| Core seconds for a GB | First build | Its floor | With fewer checksums | Its floor | Distance now |
|---|---|---|---|---|---|
| Write, 8 MiB | 1.60, 1.34, 1.21 | 0.38, 0.37, 0.33 | 1.28, 1.33, 1.05 | 0.40, 0.40, 0.39 | 2.7 to 3.4 times |
| Read, 64 KiB | 2.88, 2.59, 2.65 | 1.12, 1.02, 1.14 | 3.37, 3.45, 2.92 | 1.17, 1.17, 1.13 | 2.6 to 2.9 |
| Read, 1 MiB | 0.73, 0.63, 0.67 | 0.43, 0.21, 0.35 | 0.75, 0.69, 0.71 | 0.55, 0.49, 0.40 | 1.3 to 1.8 |
| Read, 4 MiB | 0.48, 0.48, 0.46 | 0.21, 0.17, 0.31 | 0.50, 0.55, 0.55 | 0.51, 0.48, 0.42 | 1.0 to 1.3 |

No byte of an object was left in the kernel's cache in any run.

A profile of the first build in the main job had a fifth of the server's time in checksums. A write made four passes: the writer's checksum and the frames', each on arrival and again on reading back. A read made two, for the frames and for the wire.
Now the object's checksum is made from the frames' own, and the wire leaves a read to its reader, who checks each chunk anyway. That halves the passes, and spares the node one.
**These runs do not show a gain from it.** The sets were twenty minutes apart, were not alternated, and the noise is larger than the tenth that the profile promises.

What is left, by reasoning and one short profile:

- A write is also read back, which the floor is not, and is copied once into aligned memory. [Both have since been cut](own-disks-writes.md).
- A short read costs about 120 µs more than its system calls. It opens its file, and goes to a blocking thread and back. `io_uring` and a cache of open files would save most of that.

The second was not built. In one run of the main job at 30 Gb/s, the disk servers took 2.7 cores, beside 15.1 for the nodes and 3.6 for etcd.
