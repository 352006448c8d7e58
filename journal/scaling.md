# From 16 machines to 128

**The target:** 0.85 of linear, for reads and for migration. **Both were missed.**

## The runs

Commit `90a9d69` with 6 MiB of read-ahead, on one-core virtual machines whose disks were held to 100 MiB/s and
2,000 operations a second. Their network passes through a tunnel on that same core, and their speeds differ by up
to a factor of two. The large cluster is the small one eight times over, in one cell; so are the estate and the
number of open pulls. Each node has 128 MB of cache, and starts cold.

No load is on time on such machines ([baseline](baseline.md)), so we compared what they can deliver at most:
migration with no limit and no users, and then the main job's pulls in a closed loop
([commands](../docs/benchmarks.md#the-main-job-on-many-machines)). Every byte was checked, and no pull failed.

| | 16 machines | 128 machines | Of linear |
|---|---|---|---|
| etcd, storage daemons, nodes | 3, 6, 7 | 24, 48, 56 | |
| Estate | 12 GB in 50 repositories | 96 GB in 409 | |
| Reads, Gb/s | 1.85, 2.00, 2.13 | 11.9, 12.3, 12.8 | **0.77** (0.70 to 0.86) |
| Migration, MB/s from start to `wait` | 216, 283, 242 | 1,034 | **0.53** (0.46 to 0.60) |

The three small runs were three clusters side by side. The large figures are three passes of reads on one cluster,
and a single migration.

## Reads

| | 16 | 128 |
|---|---|---|
| Stored bytes from a peer, for each byte served | 0.58 | 0.70 |
| From Ceph | 0.30 | 0.24 |
| The median gateway is busy | 68% | 58% |
| The busiest | 99% | 99% |
| The median storage daemon | 17% | 19% |

The engines are idle, and the gateways are the limit, in two ways.

- **A gateway is its own keeper less often:** for one object in 7, and then one in 56. So a fifth more bytes make
  the second hop. That cost has now nearly reached its ceiling, and should not grow on to 1,000.
- **The slowest gateways hold up the rest.** Clients take gateways in turn, so open pulls gather on whichever is
  saturated. With 56 there are more such, and being keepers they delay their peers too. We did not find out whether
  they are the slow machines or the keepers of popular packs.

Next we would let a gateway pass over a keeper that is slow, as it does one that is dead, and give popular objects a
second keeper. [Redirection](cache.md) has no second hop and might win at this size. It was compared only at 16.

## Migration

The large run copied 1.3 to 1.8 GB/s for most of its middle, and the small ones 0.3 to 0.5. So the loss is in the
steady state, and not only in the tail. It is **not profiled**. The suspects, in the order that we would look:

1. The legacy stand-in's 48 mirrors had one core each, and served the small clusters too, so each of their workers
   had nearly three times as much of a source. Part of this miss may be the benchmark's.
2. Every pack waits for the slowest of three disks, and 48 have a slower slowest than 6.
3. Jobs are found through one board, in one etcd group.

The large run copied 2% of the estate twice.
