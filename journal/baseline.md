# The baseline

The baseline is commit **`ffbc4bd`**: the first that had the store, migration, collection and the cluster
together. It has private caches only, reads through etcd's log, and no speed work. Later versions are measured
against it; [release 0.4's figures](release-0.4-figures.md#beside-the-baseline) have the comparison.

## Its figures

| Where | Load | Result |
|---|---|---|
| Embedded, 32 cores, shared with the load and the legacy hub | searched, three times | **48.1, 44.1 and 48.1 Gb/s on time**; 3.2 to 3.3 for each busy core |
| etcd and Ceph on the same machine | 10 Gb/s, three times | not on time: 95.6, 89.9 and 90.6% for the worse protocol; 0.9 to 1.0 for each busy core |
| 16 machines of two and four cores, throttled disks | 4 Gb/s, three times | not on time: 86.4, 84.9 and 79.4%; 0.87 for each busy core |
| 16 machines of one core, throttled disks | 1 and 2 Gb/s, once each | not on time: 65.8 and 58.8%; 0.85 and 1.13 for each busy core |

No run had a wrong answer. In the third row the operator's record was lost, so migration's share is not known,
though it was started at the usual rate.

## What the first run on separate machines taught

We had expected throttled disks to be the limit. They were not. Those machines' traffic passes through a tunnel
on their own core, which gives each 120 to 170 MB/s in all, and one load machine managed 45. A pull must get
62 MB/s to be on time, so one cold stream in and out fills a gateway and a second is late, at any load. Machines
with more cores move about 200 MB/s, and later runs use those.

Two causes were ours, and set the order of the speed work: caches that did not add up ([the cache](cache.md)), and
a Xet pull that read metadata at every step ([reading](reading.md), [before the switch](unswitched-reads.md)).
