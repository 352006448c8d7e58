# The capacity plan on Ceph

This was the manual's plan before own disks were measured. [The present one](../docs/capacity.md) keeps its sizes of metadata.

A plan for 18 PB with 250 Gb/s of reads, 25 of pushes and 56 of migration, and for four times all of
that. **It is arithmetic.** The largest run offered 60 Gb/s, to a store that came to hold 563 GB of files, on shared virtual cores.
Measure your own machines with the commands named below, and redo the sums.

## From 264 machines to 250 Gb/s

[The main job on Ceph](264-machines-again.md) moves about the same bytes for each Gb/s on 40 servers as on 178. It took more cores on the 178, whose hosts were crowded, and whose six etcd groups batch less than one. Pushes and migration are included.

| For each Gb/s read | 40 servers, at 12 Gb/s | 72, at 12 | 178, at 30 | 250 Gb/s, at the cost of 30 |
|---|---|---|---|---|
| Busy cores: nodes | 0.44 | 0.50 | 0.58 | 145 |
| Ceph, with its S3 gateways | 0.63 | 0.68 | 0.78 | 195 |
| etcd | 0.15 | 0.20 | 0.28 | 70 |
| Gb/s that gateways send; receive | 1.13; 0.75 | 1.11; 0.79 | 1.16; 0.85 | 290; 215 |
| Gb/s that storage daemons send; receive | 0.89; 0.29 | 0.88; 0.27 | 0.95; 0.31 | 240; 80 |

On [own disks](../docs/performance.md#the-main-job-on-many-machines), each Gb/s takes 0.43 to 0.57 of a core in nodes, 0.10 to 0.13 in disk servers and 0.21 to 0.25 in etcd. The lower figures are of 37 servers, and the higher of 166.

These stand between the runs on Ceph and 250 Gb/s on time:

1. **Machines.** At the load of the runs at 30 Gb/s, it would take 1,480 such servers of two cores, and a third of that load is still late. They stop for tens of milliseconds whenever they have used their share,
   or their host is crowded, and a pull needs six or more of them. The plan below is for fewer, larger machines of your own.
2. **Storage daemons on crowded hosts,** where 37% of late pulls lost most. Gateways on such hosts [can be avoided](../docs/operate/proxies.md#steering), and a storage daemon cannot. [Two copies](../docs/operate/grow.md#two-copies) did not help.
3. **Slow connections,** with 28%. One between two [zones](../docs/operate/proxies.md#steering) carried 65 to 80 MB/s, and a pull needs 62.5.
4. **Metadata,** with 19%. The first etcd group, which has migration's orders, was the busiest. Keep its machines under half busy, or [one frozen member](frozen-follower.md) makes pulls late.
5. **Repositories that are still on the legacy hub,** with 15%. A range of a small uncopied file, and the end of an Xet fetch, wait for its check.
6. **Workers.** One of two cores migrates 0.4 to 0.8 Gb/s, depending on its host. So 56 Gb/s takes up to 280 cores of workers.
7. **Pushes,** which make twenty or more calls in a row, and miss their own target well before pulls do.
8. **[What no run has reached](#what-breaks-first-at-1000-nodes).**

## What it rests on

| | Figure | Measured by |
|---|---|---|
| A | 0.24 bytes stored for each byte of files, when checkpoints share 60 to 90% | `bench machine`: 16.5 GB for 67.9 |
| B | Distinct bytes are stored at 0.67 of their size | `measure dedup` |
| C | Nodes take about 0.5 of a core for each Gb/s read, pushes and migration included | `bench machine`, above |
| D | 0.73 bytes and 1,350 requests a GB are fetched to serve a cold, late checkpoint | `measure fragmentation --cluster`: the worst of [its runs](fragmentation.md) with edits of 1 to 4 MiB |
| E | Ceph takes 3 ms of a core for a GET, and 3.3 ms for each MiB | `measure engine-calls ceph` ([engines](engines.md)) |
| F | Ceph takes 14 ms for each MiB that it stores three times | the same |
| G | An etcd member with 6.25 million bucketed records takes 3 GiB, 2 GiB of disk, and 0.4 to 0.8 of a core at 1,760 calls a second | `measure etcd-group --bucketed` ([size](metadata-size.md)) |
| H | A stream to a slow reader holds 340 KiB | `measure open-streams` ([reading](reading.md)) |
| I | A mark takes 6 ms of a core for each file, and 320 ns for each run of chunks | `measure collection`, with and without `--cluster` ([collection](collection.md)) |
| J | A backup takes 0.72 GiB for 6.25 million records | `measure etcd-group` ([backup](backup.md)) |
| K | A write costs an etcd member 1.3 ms of a core, and it scans 30,000 to 43,000 records a second | `measure engine-calls etcd` and `measure etcd-group` |
| L | A pack takes 635 bytes of etcd, with two hints and a quarter of a grant | `measure etcd-capacity` ([groups](#etcd-groups)) |

Three things are assumed, and were not measured: that the estate overlaps as the benchmark's does; that a disk gives
25 MB/s in 46 requests while it is written; and that pack records and hints take 50,000 reads and 5,000 writes a second,
which allows one for every GET.

The benchmark's caches hold a quarter of the distinct bytes. That would be 1.6 PB here, so the plan
assumes **no cache hits at all**. With them, the benchmark fetches 0.3 bytes for each served, not 0.73.

## The plan

| | How | 18 PB, 250 Gb/s | Four times |
|---|---|---|---|
| Stored | A | 4.3 PB | 17 PB |
| Disks of 20 TB | three copies, 70% full | 920 | 3,700 |
| Cells | about 100 disks each | 10 | 37 |
| Read from Ceph | D | 23 GB/s, in 42,000 GETs | 91 GB/s, in 170,000 |
| Written to Ceph, before copies | A, on 81 Gb/s | 2.4 GB/s | 9.7 GB/s |
| Each disk | | 25 MB/s and 46 GETs, and 8 MB/s written | the same |
| Ceph's busy cores | E, F | 200 for reads, 32 for writes | 800 and 130 |
| Storage machines | 12 disks and 8 cores each, with an S3 gateway | 77 | 310 |
| Nodes' busy cores | C | 125 | 500 |
| Nodes | 16 cores, half busy | 16 | 64 |
| Each node's network | clients, and Ceph directly and through peers | 30 Gb/s each way | the same |
| Each node's memory for streams | H, with 10,000 streams, or 40,000 | 0.2 GiB | the same |
| Packs | one for 64 MiB of distinct bytes (A, B) | 95 million | 380 million |
| etcd groups | [2 GiB each](#etcd-groups) (G, L), with `bucketed_tables = ["pack", "hint"]` | 64 | 256 |
| etcd members | 2 cores, 8 GiB and an SSD each | 192 | 768 |
| One collection's mark | I, with 18 million files | 32 to 54 core-hours | 130 to 220 |
| A metadata backup | J, and the files' records | about 100 GiB | about 400 GiB |

Give nodes all the memory and cache disk that you can beyond that. Pushes add 65 TB of objects for each
day at their peak rate, which is 14 more disks, until old versions are purged.

For a smaller store, leave records one to a key and allow a group for each million, which is each
100 TB of files. Keep the 4,096 partitions: [adding more](../docs/operate/backup.md#moving-from-the-embedded-store-to-etcd-and-s3) needs a stop, and buckets are sized for them.

## etcd groups

**[Add groups](../docs/operate/grow.md) before any is full.** A group that reaches its quota of 8 GiB refuses writes, and every large upload writes to every group.
[An alert](../docs/operate/runbooks.md#tesserametadatafilling) fires at 6 GiB, or when the last two weeks' growth would fill a group within six months.

Count the packs and files that the store will have at its largest, and allow a group for each 2 GiB:

| | Bytes in etcd | How many | 18 PB | 200 million packs |
|---|---|---|---|---|
| A pack record | 245 | | 22 GiB | 46 GiB |
| A hint that names two files | 175 | Two a pack: one for each 1,024 chunks, and some more at the start of each file | 31 GiB | 65 GiB |
| A grant | 130 to 185 | One for each pack that a chunk client has sent in the last 35 days: a quarter of them, at the peak rate of pushes | 4 GiB | 8 GiB |
| A file, with its share of commits and trees | 4,000, assumed | 18 million | 67 GiB | 67 GiB |
| **Groups** | | | **64** | **96** |

The first three sizes were measured on a real group, with buckets as full as 200 million packs make them. Together they came to 635 bytes a pack at each of 98,000, 391,000
and 977,000 packs. So 200 million packs alone need 59 groups, and would reach the quota of 15. How many hints and grants a pack has is arithmetic, and was not measured.
Two GiB is the largest group that we have measured under load (G), and leaves room to grow threefold before the alert.

A repository lies in one group, and its history is never removed. A dataset whose commits each add a file to 32 folders took 246 KiB a commit
(`measure long-backup`). Pushed hourly, it adds 2 GiB a year to its group, and fills it in three years. More groups do not help that; a higher quota does.

## What breaks first at 1,000 nodes

In the order in which we expect it. On own disks, [a popular repository](machines-on-disks.md#256-machines) has broken before any of these.

1. **Metadata calls, when files are small.** Calls come with files and not with bytes. The benchmark,
   whose files are a thousandth of the real size, sends 75 batches a second for each Gb/s, and etcd takes
   0.2 of a core for them ([who calls](metadata-calls.md)). At 250 Gb/s that is 19,000 batches and 50
   cores, and more than that in fact, since a node with 64 groups seldom has two calls for one. Real files need
   far fewer.
2. **The group that holds partition 0,** while a migration is at work: its orders are there, which 1,000 busy workers read about 1,600 times a second. Heartbeats and
   the [list of nodes](../docs/design/metadata.md) are spread over the first four groups.
3. **Connections.** Each node keeps one to every etcd member, and to every gateway that it fetches from:
   1,000 at each member, and up to 2,000 at each gateway.
4. **One Ceph cluster.** Every storage daemon pings most others each second, and every change goes
   through one monitor. An earlier experiment idled 100 daemons, and we have loaded 48 in one cell, so add cells. But each cell's frozen disk
   [stalls some reads for seconds](frozen-storage.md), and with 3,700 disks that will be common.

At four times the size, two more things give way. Buckets are fixed in number, so each holds 46 pack records or twice as many hints,
and every write of one rewrites about 10 KB; that was not measured. And a collection scans every pack record twice, at about 40,000 records a second for each
worker (K), which is over five hours of one worker. Up to 256 workers share that, so etcd then sets its pace; that was not measured either.
