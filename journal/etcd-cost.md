# What etcd costs, and what an old or full group keeps

## Syncing the database blocks reads

A member holds its read lock while it syncs its database. The guard had it sync every 20 ms. On a disk that is busy with other writes, a member then answers no read for much of the time.
The log, and not the database, is what makes a write durable, so the interval costs nothing in safety.

`tessera-lab measure slow-member --healthy`, on a disk that `dd` kept busy, with [pairs](two-member-reads.md). Three runs each, in turn, on a loaded machine:

| Interval, and most writes between syncs | Read p99, ms | Commit p99, ms |
|---|---|---|
| 20 ms, 1,000 | 29, 27, 30 | 72, 39, 44 |
| 100 ms, 1,000 | 21, 6, 11 | 39, 31, 33 |
| **500 ms, 500** | 11, 12, 5 | 38, 34, 27 |

A longer interval has one cost: etcd 3.4 copies its buffer of unsynced writes for every read. The limit of 500 keeps that small.

## Where a request's time goes

A profile of three members at 2,000 reads and 100 commits a second is flat. The transaction itself takes 24%: looking up keys 15, and copying that buffer 6.
Allocation takes 21%, garbage collection 10, Go's scheduler 13 and system calls 12. So the number of requests matters far more than what is in them.
Leaving the group's own keys out of every read would gain about 6%, and was not built.

Go's settings were tried with one caller on a loaded machine, where runs differed by more than the settings did. The laboratory sets `GOMAXPROCS` and `GOGC`, because its members share
one large machine. The guard does not: a production member has two cores, and `GOGC=400` would let a heap of gigabytes grow fivefold.

## The quota

Since 3.5.33 and 3.6.14, etcd counts puts in nested transactions against its quota. Purges and collection had relied on it not doing so.

| Option | |
|---|---|
| A quota in each node's settings, checked by polling | A second setting to keep in step, and polls that grow with nodes times groups. |
| A condition in every commit | Exact, but another comparison in each, for a limit that need not be exact. |
| **The leader's guard keeps a mark, which every answer carries** | Chosen. It costs nodes nothing, and the operator's flag keeps its meaning. |

The mark follows the bytes in use, not the file's size, so a group takes writes again once its history is compacted, with no defragmenting and no alarm to disarm.
At first a node trusted the mark alone, and so refused writes for up to half a second after room was made, which failed a test. Now it also asks a member for its size before it refuses.
No current etcd was at hand: conda-forge's newest was 3.4.16. So the test shows only that a full group never raises etcd's own alarm.

## A start that grew with every restart

Each process left a key in every group, which described all the other groups, and a start read all of those twice from three members. By arithmetic, each restart of
1,000 nodes on 64 groups added 400 to 480 MB to every later start.

| Option | |
|---|---|
| Delete the keys of old processes | Unsafe. No process is known to be dead, object names refer to its count for ever, and its fence must outlast its last request. |
| Keep one sighting for each pair of groups, overwritten by each write | After a rollback, new writes would overwrite the evidence of it. |
| Filter the read by revision | etcd would still visit every key. |
| **Move sightings to keys of their own, and fold those at a start** | Chosen. |

A log can only lose its end. So once a start has verified all sightings, the one of the latest batch stands for all earlier ones. Our first idea was to take the latest batch that
the group has, sighted or not. But a process that never heard of its batch may write it again after a loss, which hides that loss. `models/summary.pml` has this as a planted bug.

A start now reads the summary, and the keys of processes that have written since the last fold. After 100 restarts, the test finds at most 32 keys and a summary of under 200 bytes.
The count, receipts and fence of each process stay, without the sightings. No start reads them, but they are never deleted.

## The read before a checkpoint

A node that has written reads its group half a second later, to see whether another node has claimed the checkpoint. A trace put those reads at 3 to 8% of all requests, and they grow with nodes times groups.
But every answer carries the latest claim. So a node now looks at its last linearizable read first, and asks only if that showed too early a claim. A busy node has usually made such a read meanwhile, and an idle one gains nothing.
It keeps the last claim and not the highest, so that one member's false figure does not last. The gain was not measured by itself.
