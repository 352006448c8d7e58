# A cluster on one machine, and its busy cell

## The problem

`tessera-lab bench --cluster` is to be on time at 20 Gb/s on 32 cores, at 1.5 Gb/s for each busy core. **Both are missed.** The release build was on time at 14, at 0.93, and 60% on time at 20.
[The last section](#the-release-build) has those runs.

Every row is one run of 10 s on an otherwise idle virtual machine. Each table had a machine of its own, and those differ: one load was 80% on time on one and 94% on
another. *Stolen* is the cores that the host took. Except in the last section, builds had no link-time optimisation.

| Build | Gb/s | On time, the worse protocol | Migration | Cores: nodes, etcd, S3 gateways, storage daemons | Late pulls lost most in |
|---|---|---|---|---|---|
| [`fc46293`](visits.md#where-a-cluster-on-one-machine-spends-its-time) | 10 | 88% | | 7.5, 5.6, 2.9, 2.4 | object store 30, metadata 19, token 12, of 78 |
| `a985470` | 10 | 96.2% | 24.6% | 7.5, 3.2, 2.8, 2.2 | object store 11, peer 3, of 16 |
| `fc46293` | 20 | 29% | | 7.3, 3.4, 2.1, 2.3 | metadata 411, token 226, object store 139, of 849 |
| `a985470` | 20 | 69.8% | 18.0% | 11.0, 4.2, 3.4, 3.2 | object store 207, metadata 34, peer 18, token 13, of 307 |

Between those builds came [reads from two members](two-member-reads.md), [tokens that do not wait](first-use-of-a-token.md) and [shared readings](one-reading.md).
They took metadata and tokens from three quarters of the late pulls to a seventh, and relayed bytes from 38% to 6%. The object store is what is left.

## It is not the disk

We had guessed that it was, since six etcd members and three copies of every object share one.

- With everything on tmpfs, 20 Gb/s was 61% on time, against 70%.
- Four `dd` wrote 4.4 GB/s and read 4.6. The run reads 0.7 and writes 0.6, in 2.3 and 1.1 ms a request.
- No storage daemon's worker was seen waiting for it.

## It is the processors

We logged every request to the cell at 20 Gb/s:

| Request | Each second | MB/s | Median, ms |
|---|---|---|---|
| A download's GET of under 128 kB | 140 | 6 | 103 |
| One of up to 1 MB | 165 | 81 | 101 |
| A larger one | 203 | 315 | 106 |
| A read-back | 122 | 291 | 115 to 155 |
| A PUT of under 10 MB | 21 | 34 | 250 to 500 |
| A larger PUT | 3 | 103 | 2,607 |

**A GET's time does not depend on its size,** and a short pull is allowed 100 ms in all. Meanwhile 54 of the daemons' threads were runnable on average, and about 20 were running.
Six to eight cores were idle in every second of every run that was late, at any load. So this machine is full at about 25 cores; we do not know why its kernel leaves the others.
A read of etcd then takes 8 ms. A GET passes through many more threads, twice, since Ceph's gateway first reads the object's head. We did not count those hops.

Of 20 Gb/s with its full migration, the engines alone would take 11 to 13 cores. The target allows 13.3 for them and the nodes together.

The nodes' profile is flat. It is from a busy machine at 3 Gb/s:

| | Share |
|---|---|
| The kernel, in all | 32% |
| of which clearing pages that are touched for the first time | 8% |
| and copying to and from sockets | 4% |
| SHA-256, MD5 and BLAKE3 | 12% |
| Small functions that only this build does not inline | 10% |
| Cutting and coding | 5% |
| The allocator, and `memmove` | 7% |

## What was tried

| At 20 Gb/s | On time | Migration | Median GET, ms | Stolen |
|---|---|---|---|---|
| As it is | 55.0% | 12.1% | 103 | 3.4 |
| `--read-depth 16MiB`, which lets short reads go first | 71.2% | 11.9% | 48 | 0.3 |
| Reused chunks are not read back (only to see; it gives up a promise) | 73.5% | 18.4% | 73 | 0.4 |
| Each node has at most 3 PUTs and 8 MiB of read-backs under way | 88.0% | 13.6% | 53 | 0.3 |
| At most 1 PUT and 4 MiB | 89.5% | 13.0% | 32 | 0.4 |

| At 14 Gb/s | On time | Migration | The nodes' cores |
|---|---|---|---|
| As it is | 94.1% | 22.9% | 8.4 |
| 4 serving threads in each node, not 32 | 95.4% | 21.8% | 8.1 |
| 8 threads, no huge pages, and two cores for each etcd member | 97.4% | 23.4% | 8.6 |

Ceph with 32 workers in each storage daemon, not 5, and with its cache of writes on, gave 75% against 63%. That is no gain of the product's, and the laboratory's settings stay.

Collecting S3's answers in the arena, and computing MD5 at the uploads' lower priority, showed no gain together (8.8 cores against 8.4, on another machine), and were dropped.

## Two designs that lost

Both are patches in [`trials/`](trials), against `de162f2`. The runs on separate machines are in [their own entry](separate-machines.md).

**[Sparing a busy cell](trials/sparing-a-busy-cell.patch).** A fixed limit would slow a far bucket, and it made small pushes wait for seconds. So this one narrows a node's read-backs and
background PUTs only while its downloads' GETs take over 20 ms, and four times the quickest. On a machine whose host took 2 to 8 cores, 14 Gb/s was 62 and 86% on time with it
and 87% without, and migration fell from 24% to 11 and 12. On a quiet one it changed nothing (below). At 20 Gb/s it gained 16 points in one pair of runs, and migration fell further. It made no load pass.

**[Steering by shown speed](trials/steering-by-shown-speed.patch).** A gateway counts as only as many cores as the most that it has sent is worth. On the reference cluster, pulls alone at 12 Gb/s
were 75.0% on time with it, and 79.3 and 78.6 without. Calling 12 downloads a crowd, and not 3, gave 76.6, and reading 12 MiB ahead 76.1. None of them shows a gain.

## The release build

We had left link-time optimisation out to save minutes of each trial, and had taken its cost to be a tenth. These runs have it: `c107bfd`, with both patches switched off unless a row says so.
The nodes took a sixth to a third less. At 10 and 14 Gb/s the host was also quieter, and we did not separate the two. **Measure the build that ships first.**

| Gb/s | On time, the worse protocol | Pushes on time: switched, not | Migration | Cores: nodes, etcd, S3 gateways, storage daemons | Gb/s for each core | Median GET, ms |
|---|---|---|---|---|---|---|
| 10 | 100% | 100, 100% | 26.7% | 4.7, 2.3, 2.8, 2.1 | 0.84 | 11 |
| 10, with one etcd member frozen from the third second | 100% | 100, 100% | 26.2% | 4.6, 2.2, 2.7, 2.1 | 0.86 | 12 |
| 14 | 99.7% | 91, 83% | 23.4% | 6.1, 3.1, 3.2, 2.6 | 0.93 | 14 |
| 14, sparing a busy cell | 99.7% | 96, 83% | 23.5% | 6.1, 3.2, 3.2, 2.6 | 0.93 | 13 |
| 20, on another machine, whose host took 3.5 cores | 60.1% | 3, 3% | 12.4% | 8.8, 3.7, 3.4, 3.5 | 1.03 | 104 |
| The same, sparing a busy cell; 2.4 cores | 76.0% | 3, 7% | 10.5% | 7.9, 4.0, 3.6, 3.6 | 1.05 | 70 |

At 20 Gb/s some transfers were given up after 10 s. We did not note whether the frozen member was its group's leader.

The engines take three fifths of the cores, and nearly half of what is read from the cell is read-backs. Those are where 1.5 Gb/s for each core would have to come from.
