# 200 million pack records and hints

## The problem

Nothing is stored for each chunk. But 18 PB still needs a pack record and a hint for each 64 MiB of
distinct bytes: about 200 million records. etcd keeps an index of every key in memory, and rebuilds it at
each start. Earlier experiments found it happy at a million keys a group, which would mean 200 groups.

**Correction.** That count has one hint for a pack, no grants, and none of the files' own records. [The capacity plan](../docs/capacity.md#etcd-groups) now
counts them all, and asks for 64 groups where this page assumes 32. The comparisons below are of one group, and still hold.

## The options

1. **One record to a key**, on 32 groups: 6.25 million keys each.
2. **Buckets.** Records whose hashes share their first eleven bits, in one partition, share a key: twelve
   to a key at full size. It is a wrapper around the three calls (`crates/metadata/src/bucketed.rs`).
   Each record keeps its own version, and a race between neighbours is retried inside, so no protocol
   above knows of it. A property test compares it with a plain engine.
3. **PostgreSQL** for these two tables: a primary and two standbys, one of them synchronous, under Patroni.
   Commit `03ac5aa` has the engine, which passes the conformance suite, and `tessera-lab measure postgres-group`.
   Its calls are batched as etcd's are. A primary that has been replaced goes on answering, so each batch of
   reads also writes a record that the standby must acknowledge.

## Buckets against one record to a key

`tessera-lab measure etcd-group [--bucketed]` loads one real group with its share, and offers it 1,600
reads and 160 swaps a second for 330 s, which spans a compaction. Memory and disk are dependable. Times
are not: the machine was shared, at a load of 60 to 200 on 32 cores, and was busiest for one record to a key.
So each cell gives the last run, and in brackets an earlier one whose client was starved of processor
time, with its files in memory.

| | Buckets | One to a key |
|---|---|---|
| Peak memory of a member | **2.8 GiB** (2.9) | 5.5 GiB (5.8) |
| Its disk | 2.1 GiB (2.0) | **1.6 GiB** (1.6) |
| Restarting it | **14 s** (80) | 102 s (185) |
| Median wait under the steady load | **12 ms** (20) | 31 ms (24) |
| p99 | **116 ms** (4,856) | 6,775 ms (5,924) |
| Cores of the busiest member | 0.82 (0.40) | **0.57** (0.33) |
| Reads for each of its core-seconds, saturated | 13,800 (14,500) | 23,400 (5,900) |
| Read and swap, the same | 3,100 (3,300) | **4,100** (3,800) |
| Scanning a partition, records a second | **42,800** (8,100) | 21,800 (5,800) |
| Longest wait with a member frozen | 2.2 s (5.7) | 2.4 s (5.6) |

A third run with buckets, at a load of 200, fell 20,000 calls behind and began to refuse them, which ended
it. The run with one record to a key, beside it, survived. So buckets have less processor time to spare.

## Buckets against PostgreSQL

The same 6.25 million records and the same calls. Both groups ran at the same time, on the same 20 busy cores,
with their files in memory, so a sync cost neither of them anything. etcd's other run is in brackets.

| | etcd, with buckets | PostgreSQL |
|---|---|---|
| Memory of the largest member | 2.8 GiB (2.8) | **1.1 GiB** |
| Its disk, with its log | **2.0 GiB** (2.0) | 2.8 GiB |
| Median wait under the steady load | 29 ms (22) | **8 ms** |
| p99 | 187 ms (194) | **39 ms** |
| Cores of the busiest member | 0.44 (0.45) | 0.44 |
| Reads for each of its core-seconds, saturated | 21,000 (14,800) | **35,600** |
| Read and swap, the same | 3,900 (3,000) | **10,100** |
| Scanning a partition, records a second | 38,400 (29,800) | **70,200** |
| Restarting a member | 34 s (54) | **17 s** |
| Longest wait: the leader or primary frozen | **1.8 and 2.0 s** (2.7) | 26 s |
| The same, killed | **1.8 s** (1.8) | 24 s |
| A follower, or the synchronous standby, frozen | **0.9 s** (0.3) | 19 s |

Patroni's lease was 20 s, the least that its documentation allows. With 50,000 records the three faults took 27,
26 and 19 s. We tried a lease of 4 s all the same, twice, and both times a fault left no primary for 60 s.

PostgreSQL's other full-size run gave no figures. After a freeze, Patroni failed for three minutes to record a new
synchronous standby, without which it cannot fail over, and the benchmark gave up. We did not find the cause of
either failure. This was Debian's Patroni, 3.0.2, and a later one may do better.

## The choice

**Buckets, for large stores.** They halve the memory, and a member is back in seconds, not minutes. That
matters beyond comfort: while one member restarts, the group cannot lose another. We believe the better
tail too, since the earlier experiments, on a quieter machine, also found a p99 of 3.8 s at 5 million keys.

They cost a quarter of the swaps, since each reads its bucket again and rewrites all of it, and a third more
disk. A small store gains nothing, having one record in most buckets. So one record to a key stays as the
default, and no code lost: `bucketed_tables` chooses, a group refuses a node that disagrees, and a
[backup](backup.md) converts.

**Not PostgreSQL,** though it is the better engine while nothing fails: it needs 40% of the memory, has a fifth of the
tail, and would do with fewer groups. But every cold read and every upload needs pack records, so the loss of either
of two servers in a group stops some of them for 19 to 26 s, where we allow 3. Patroni needs an etcd group of its own
as well, and PostgreSQL a [guard](engines.md), which we did not build.

Twelve times fewer keys saved only half of the memory. The rest is about the size of the database file, which
etcd maps.
