# Pushes on busy disks

## The problem

[On separate machines](machines-on-disks.md), 58 to 70% of pushes were on time, against a target of 80. A pack of over 3 MB took 280 ms to store at the median and a second at p90, and 13 pushes were given up on 256 machines.

## The roofline

A push is allowed 200 ms, and 32 more for each megabyte. A quarter of its bytes are new, and those shrink by 30%.

| Step | Least time | For a file of 2 MB, allowed 264 ms | Of 100 MB, allowed 3,400 |
|---|---|---|---|
| Five commits of 17 ms, ten reads of 6, and four requests of 5 | 165 ms | 165 | 165, and more for each window's hints |
| The file's way to the gateway, at 200 MB/s | 5 ms a MB | 10 | 500 |
| The pack's three copies on that link, its write, and its read-back, one after another | 35 ms a stored MB | 12 | 610 |
| Round trips to disks: tables, inspections, the write | about 25 ms | 25 | 25 |
| **Left over** | | **50** | **2,100** |

**So at these speeds the long packs are not what is late.** We had expected to write while receiving, or to cut packs up, since the long packs' times were what the logs showed. But their pushes have two seconds to spare.
A short push has 50 ms, and before the switch none. It is late as soon as it meets someone else's long pack. Each disk writes 15 MB/s of its 105, so that happens at one of its three disks about a third of the time, and costs up to the 100 ms in which an allowance is renewed.

The latencies are [the reference cluster's](pushes.md#what-remains-on-separate-machines). The rest is arithmetic.

## What changed

| Change | Gain by itself |
|---|---|
| A writer draws three triples, asks their disks what they have to write, and takes the first that is idle. | The table below. It costs nine short calls for a pack, and one round trip. That trip opens the connections which the write would have opened. |
| [A write no longer waits in the line of reads](bugs/write_waits_in_the_line_of_reads.md). | Behind 32 reads that hang, a write waited 60 s and failed. It now ends at once. Each holder also reads its label once for a pack, and not twice. |
| A disk that is behind declines an inspection. | With two holders that are 8 s behind, a push that reuses chunks loses no time. |
| A node that starts takes the open volumes from the records that it reads anyway. | Two reads of etcd in a row, for its first pack on each triple. With 78 triples and a few pushes for each gateway, that was nearly every pack. |
| The answer about the load says whether the volume is sealed. | A pack is no longer sent three times only to be refused. In a large cluster a node meets each triple so seldom that this would have been usual. |
| At a disk, writes of up to 4 MiB have turns of their own, and a longer one pauses for them between its steps. | A short write waited for the whole of a long one whenever two were under way, and each of its syncs for another step. Tests show the order. It was not timed. |

A long write pauses for no longer than its last step took. So it keeps half its speed under any number of short ones, and nothing has to know the disk's speed.

`tessera-lab measure busy-disks` runs the real choice and the real writes in virtual time, against 26 stand-ins for throttled disks. These are seeds 1 to 3, with 2,000 packs each. It has no pulls, and none of the other changes.

| ms to store a pack | 15 MB/s for each disk, blind | Steered | 30 MB/s, blind | Steered |
|---|---|---|---|---|
| Under 3 MB: mean | 43, 44, 46 | 32, 32, 33 | 68, 65, 64 | 50, 45, 47 |
| p90 | 103, 109, 111 | 53, 52, 58 | 153, 149, 144 | 118, 107, 114 |
| p99 | 203, 210, 217 | 184, 176, 184 | 225, 229, 222 | 213, 208, 212 |
| Larger: median | 290, 306, 335 | 219, 186, 340 | 359, 349, 383 | 309, 300, 357 |
| p90 | 836, 839, 895 | 820, 820, 855 | 972, 905, 1,015 | 828, 824, 867 |

The first column is the main job's load, and its larger packs take about what the real machines' did. Steering halves the p90 of the short ones, and does little for the long ones, which mostly wait for their own bytes.

## On crowded hosts the long pushes fail

`39c9a151` had all of the above, and ran on 256 machines whose hosts were so crowded that nginx had 63% of pulls on time. **13 pushes were given up again,** and 8 to 11% were on time. So the line of reads was at most one cause,
and the roofline above, with its link of 200 MB/s and its idle cores, does not hold there. The 13 had 47 to 195 MB. Twelve were to repositories that had not switched, and ten went by Xet.

These are the means of the pushes by Xet of over 40 MB that ended, among the half that the report keeps.

| ms | 12 before the switch | 14 after it | What it is |
|---|---|---|---|
| The shard waits for other gateways | 1,758 | under 30 | The copy to the legacy hub |
| The shard waits for that hub | 514 | | |
| Storing packs | 1,024 | 910 | Up to three times 45 MB leave the gateway, and are then written and read back |
| A pack waits for the processor | 572 | 598 | Decoding and coding it, at niceness 5. That is about four times its estimated work |
| The shard waits for disks | 394 | 390 | Reading reused chunks back |

**The largest term lay between two features.** The copy read as a download does, just after the hash had read the same bytes. A strained disk takes such a repeat for a popular read, and sends its reader to the keepers, which fetch the bytes again.
A download also reads ahead into the cache, which the upload was flushing. That is from the code and these phases, and no disk's log shows it.

An upload's own readings now never go to keepers. While upload memory is plentiful, the copy holds six steps of 4 MiB itself. With a bucket that calls every read popular, and 2 MiB of cache,
20 MiB take 2 round trips and one request to a keeper, where a download's reading takes 47 and 66. The two changes were counted only together.

In a second run on 256 machines, with that and other changes, four pushes were given up, three of them whole files. Eight such pushes by Xet waited 184 ms for other gateways, and 978 for the legacy hub.
Its hosts differed, and still only 11% of all pushes were on time.

Feeding the copy from the hash's own reading would spare the second read too. But the hash, and so the root, would then wait for the legacy hub while it holds memory that other uploads need.

**The next two terms stand.** A gateway would send a pack once if holders passed it on as it came, which needs the streaming write below. And a client's push has the same niceness as migration, which spares pulls at its cost.

## Not built

| Option | Would spare | Why not |
|---|---|---|
| Writing while receiving | 10 of a long pack's 35 ms for a MB | Their pushes have time to spare unless the hosts are crowded. A seal would have to wait for a sender's network, and every bucket would need a streaming write. |
| Packs of 4 to 8 MB, on many volumes at once | Most of a long pack's time, and each would fit in one allowance | Three commits and a record for each, and a table for every later reader. Real files would have eight times the records. To do it only for short files would suit the benchmark and no user. |
| A mark on migration's writes, so that clients' go first | Little | The pushes that are late are the short ones, which now go first by their length. |
| Pacing long writes and read-backs below the allowance | The wait of the first read that meets an empty one | It needs the disk's speed. A guess from stalls would slow down a disk that is merely shared. |
| The last check of reused packs beside the commit of the new one | One read of 6 ms | It would undo part of [a fix](bugs/quick_upload_trusts_an_old_check.md). |
| A shard's check beside its read-back | The same, by Xet | A pack that was swept before its pin would pass for a damaged one. |

**A push of under about 4 MB to a repository that has not switched will still be late** at these latencies. Its 130 ms more are requests to the legacy hub and reads of the authority, each of which keeps a wrong answer away.
