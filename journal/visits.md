# A benchmark for a thousand machines

A visit to many machines is paid for by the minute, and a failed one teaches nothing. So the benchmark had to lose its own limits first.
[Running the benchmarks](../docs/benchmarks.md#the-main-job-on-many-machines) says how to use it.

## What was wrong

On 264 machines, `020d30f` was 62 and 79% on time at 20 Gb/s, and nginx 98 to 99% at 30 and 45. Of those machines, 162 were load or legacy hub.
Reading the benchmark's code found these:

| Limit | At 250 Gb/s | Now |
|---|---|---|
| One machine took every forwarded push, with SHA-256 and fsync | 1.6 GB/s | Mirrors take turns. |
| It hashed the whole estate | 1 TB for a minute's run | Mirrors hash it. |
| An error ended the visit, and a dead machine hung it | | Both are noted, and the visit goes on. |
| An S3 gateway for each node and each cell | 1,800 for 300 nodes and six cells | Two for each node at most: about 690 on 1,000 machines, in two cells. |
| All nodes restarted twice in each run | | Once, unless the build or its settings change. |
| An order's names lay in the record that every node polls | Each node fetched 257 kB/s | They have a record of their own. |

## Sharding the legacy hub

| Option | |
|---|---|
| Several whole hubs behind a router | The product takes one address, so the router would carry every byte. Listings would have to be merged. |
| Mirrors that store what is pushed | Each needs a disk, an fsync and SHA-256. A dead one loses files, and migration then never ends. |
| **The hub is told what may be pushed, and a mirror compares the bytes with the recipe** | Chosen. No disk and no hash, and any mirror can send the file afterwards. |

Only the last was built. The hub still answers every request of the API, and makes each upload durable in its journal before the mirror answers.
A file that it was not told of goes to its own disk, as in the tests. A real hub is slower to take a push than this one, so
`commit legacy` in a report is a lower bound.

## A cheaper load

Generated bytes are the exclusive or of two tables. A pull's bytes used to be compared with a buffer that was first zeroed and then filled. Now they are
compared with the tables directly, and a mirror fills its blocks without zeroing them. A test flips a bit at every offset of a file.

We left the pushers' hashing, cutting and compressing alone. It could be done before the run, but a push's time includes it, so the load would be easier.

In a profile of the load and the hub before the change, making and comparing bytes took 17%. The rest is the kernel's copying and waking, and the pushers' own work.
So the gain is small: at 10 Gb/s on a cluster, one run each, the load went from 1.14 to 1.02 cores and the hub from 0.62 to 0.56.

## The shares of machines

Of 1,000: 345 gateways, 70 workers, 33 for etcd and 200 for Ceph; 200 that pull, 50 that push, 100 mirrors, the hub and the operator. That is 65% for
the system, against 39% before. **These shares are arithmetic, and have not run on separate machines.** Most of a small machine's cost is
its network, which no change here touches. The gain comes from giving the load two cores a machine where it had one, and from less spare capacity:
90 cores pulled 45 Gb/s from nginx at 99.1%, so 400 should do for 200 Gb/s. If they do not, nginx's run shows it, and its `machines` lines say who was busy.

## Going on without a machine

The operator's machine waits for each other one until it has finished the step, has been silent for 15 s, or has passed the step's limit. It then tells all
which were absent, and the next load is shared among the rest. A machine that comes back is given the present step. We did not make the operator's or the hub's
machine replaceable by election: running the command again there is enough, and two holders of the barrier would be a new way to fail.

## Orders that name many repositories

| Option | |
|---|---|
| A record for each repository's goal | An order is no longer one transaction, each switch costs three more reads, and "is everything to switch?" needs a scan. |
| One record for all goals, and its revision in the polled one | Every node reads all the names at each order: for 14,000 names and 400 nodes, about 200 MB from one etcd group as a run begins. |
| **The same, and the last order beside it** | Chosen. A node that is one order behind reads only that order. |

Goals move there once they have over 32 names, and only at format level 2. They are still one value, written in a transaction of at most 1 MiB, so
some tens of thousands of names are refused, as before. Name accounts for those.

## Where a cluster on one machine spends its time

`fc46293`, `bench --cluster --seconds 10`, on 32 quiet cores, one run each:

| Gb/s | On time | Busy cores: nodes, etcd, S3 gateways, storage daemons | Load, legacy hub | Late pulls lost most in |
|---|---|---|---|---|
| 10 | 88% | 7.5, 5.6, 2.9, 2.4 | 1.5, 0.65 | object store 30, metadata 19, token 12, peer 10, of 78 |
| 20 | 29% | 7.3, 3.4, 2.1, 2.3 | 2.3, 0.97 | metadata 411, token 226, object store 139, of 849 |

We had expected the processors to be full at 20 Gb/s. They were 70% idle, and etcd used less than at 10. Six etcd members and three copies of every object share one
disk there, which is our guess at the cause. etcd's largest costs in the profile were waking and switching threads: each member took all 32 cores for its own. It now gets four, and `GOGC=400`.
Ceph's tracker of operations and its remaining logs in memory are off. Its checksums stay on. **None of that is a gain of the product's.**

We had guessed that this would halve etcd's cost. It did not. With the same `tessera` and seed, at 10 Gb/s, one run each and so within the noise:

| Settings | On time, by the worse protocol | Cores: nodes, etcd, S3 gateways, storage daemons | Gb/s for each busy core |
|---|---|---|---|
| Before | 90.5% | 5.9, 5.4, 3.1, 2.4 | 0.59 |
| After | 94.3% | 6.6, 5.0, 3.5, 2.6 | 0.56 |

The engines' cost is therefore in the number of requests that nodes make, and not in their settings.
