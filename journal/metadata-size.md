# 200 million pack records and hints

## The problem

Nothing is stored for each chunk. But 18 PB still needs a pack record and a hint for each 64 MiB of
distinct bytes: about 200 million records. etcd keeps an index of every key in memory, and rebuilds it at
each start. Earlier experiments found it happy at a million keys a group, which would mean 200 groups.

## The options

1. **One record to a key**, on 32 groups: 6.25 million keys each.
2. **Buckets.** Records whose hashes share their first eleven bits, in one partition, share a key: twelve
   to a key at full size. It is a wrapper around the three calls (`crates/metadata/src/bucketed.rs`).
   Each record keeps its own version, and a race between neighbours is retried inside, so no protocol
   above knows of it. A property test compares it with a plain engine.
3. **PostgreSQL** for these two tables. Not built; its figures are from the earlier experiments.

## Measured

`tessera-lab measure etcd-group [--bucketed]` loads one real group with its share, and offers it 1,600
reads and 160 swaps a second for 330 s, which spans a compaction. Memory and disk are dependable. Times
are not: the machine was shared, at a load of 60 to 200 on 32 cores, and was busiest for the middle column.
So each cell gives the last run, and in brackets an earlier one whose client was starved of processor
time, with its files in memory.

| | Buckets | One to a key | PostgreSQL, 5 million |
|---|---|---|---|
| Peak memory of a member | **2.8 GiB** (2.9) | 5.5 GiB (5.8) | 1.0 GiB |
| Its disk | 2.1 GiB (2.0) | **1.6 GiB** (1.6) | 3.3 GiB |
| Restarting it | **14 s** (80) | 102 s (185) | 19 s |
| Median wait under the steady load | **12 ms** (20) | 31 ms (24) | |
| p99 | **116 ms** (4,856) | 6,775 ms (5,924) | 9 ms, at 1,100 calls a second |
| Cores of the busiest member | 0.82 (0.40) | **0.57** (0.33) | |
| Reads for each of its core-seconds, saturated | 13,800 (14,500) | 23,400 (5,900) | |
| Read and swap, the same | 3,100 (3,300) | **4,100** (3,800) | |
| Scanning a partition, records a second | **42,800** (8,100) | 21,800 (5,800) | |
| Longest wait with a member frozen | 2.2 s (5.7) | 2.4 s (5.6) | 26 s, for the leader |

A third run with buckets, at a load of 200, fell 20,000 calls behind and began to refuse them, which ended
it. The run with one record to a key, beside it, survived. So buckets have less processor time to spare.

## The choice

**Buckets, for large stores.** They halve the memory, and a member is back in seconds, not minutes. That
matters beyond comfort: while one member restarts, the group cannot lose another. We believe the better
tail too, since the earlier experiments, on a quieter machine, also found a p99 of 3.8 s at 5 million keys.

They cost a quarter of the swaps, since each reads its bucket again and rewrites all of it, and a third more
disk. A small store gains nothing, having one record in most buckets. So one record to a key stays as the
default, and no code lost: `bucketed_tables` chooses, a group refuses a node that disagrees, and a
[backup](backup.md) converts.

PostgreSQL needs less memory than either, and is far steadier. But every cold read and every upload needs
pack records, so its failover would stop them for 25 s, where we allow 3. It would also be a third engine
to run, and it needs a [guard](engines.md) of its own.

Twelve times fewer keys saved only half of the memory. The rest is about the size of the database file, which
etcd maps.
