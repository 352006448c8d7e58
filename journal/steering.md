# Being on time on separate machines

## The problem

On one machine the main job reached 50 Gb/s. On separate machines it was late at every load, although no
processor or disk was full. An earlier trial pointed to two causes. A cold byte crossed the network three times: from
Ceph to the gateway that keeps its block, to the gateway that the load balancer had chosen, and to the client. And that
gateway was chosen without knowing how busy it was.

We first made the benchmark say where each late pull spent its time, and then changed one thing at a time.

All figures are from the reference cluster: 80 cores of small virtual machines, on which a machine can move only about
200 MB/s and the host takes away a varying part of the processor. They are the share of pulls that were on time at 12 Gb/s,
for whole-file clients and then for Xet clients. The target is 99% for both.

**The target was not met.** Three short runs reached it, and [no run of full length did](#runs-of-full-length).

**Most rows are one run of 30 s on a 30 GB estate, so they are weak evidence.** Runs of the same thing that follow each other differ by
a point or more. An hour apart, one build differed by more than ten points, as the last section shows.

[A later entry](steering-by-cache.md) replaces the choice of gateway and the layout of the machines, and has the newest figures.

## What was chosen

1. **Steering.** The gateway that gets a long download probes five others by UDP, and redirects the client once. It prefers
   the two gateways that rendezvous hashing gives for the content, if one is idle, and otherwise takes the least loaded. The chosen
   gateway reads from the object store itself, and is handed the file's root, so it need not ask the metadata store. Each
   fetch of a Xet client is steered by itself. [What happens when a node fails](steering-failures.md) has its own entry.
2. **Front gateways.** A few gateways receive all reads, serve those of under 8 MB, and redirect every longer one.
3. **Small writes in Ceph.** Objects are written in stripes of 1 MiB, with at most 2 MiB in flight for each.

## What was tried, in order

| Step | On time | What the late pulls showed |
|---|---|---|
| Steering alone | 90.8, 90.9 | Many pulls lost about 220 ms in the client. The load machines were also hashing their pushes. |
| The same, pulls only | 98.7, 99.2 | |
| Pushes come from machines of their own | 96.7, 94.7 | The object store: 128 ms at p99 for a short read. This run also had the ramp, below. |
| Ceph writes in stripes of 1 MiB | 98.0, 96.6 | The object store's p99 fell to 75 ms. This run also used CUBIC. |
| The same without the ramp, and with short reads steered too | 97.3, 97.8 | A resolve's metadata read: 54 ms at p99, while etcd was mostly idle. |
| Two front gateways that redirect everything | 98.3, 97.6 | That read's p99 fell to 18 ms. Short pulls now paid for a redirect. |
| Two fronts that serve up to 4.3 MB | 97.5, 95.4 | The first run on a new cluster: 59 of the 85 late pulls were in its first 5 s. |
| Three fronts that serve up to 8 MB | 99.6, 99.5 | This run had CUBIC and 4 MiB of read-ahead. |
| The same, with neither | 99.5, 99.2 and 99.2, 99.4 | |
| The same without fronts | 97.1, 96.6 | |
| The same with fronts, at 16 Gb/s | 82.2, 80.7 | Probes timed out, so fronts served long downloads themselves, which made more probes time out. |

Because of the last row, a front gateway now waits up to 250 ms for one answer before it serves a long download itself.

### Why short reads waited for Ceph

We traced a storage daemon. Its disk read took 1.1 ms. But it took 200 to 270 ms to *receive* a write of 4 MB, and a
read on the same connection waited behind it. So the remedy was smaller writes, and not faster disks or hedged reads.

### Why a resolve waited for etcd

We believed that it waited behind the commits of pushes and migration. It did not. It waited in the gateway's own network
queue, behind the long downloads that the gateway was sending, once for each round trip. That is why reading less from etcd
gained nothing, and why a gateway that sends no long downloads gained so much.

## What lost

These were built, each behind an environment variable. They are in commit `f0fe871`, and the next commit removes them.

| Idea | With it | Without | Verdict |
|---|---|---|---|
| Migration rises to its rate over 8 s | 98.0, 96.6 | 97.3, 97.8 | No gain, and migration's share fell to 21.5%, under its floor of 22%. |
| A resolve guesses the repository and reads the root from one etcd member | 96.7, 96.1 | 97.3, 97.8 | No gain, for the reason above. |
| Reads of the object store are of 1 MB at most (pulls only) | 97.8, 96.9 | 98.7, 99.2 | Worse. |
| Each client's socket is paced to 150 MB/s | 96.9, 96.1 | 96.7, 94.7 | Within the noise. |
| Clients' sockets use CUBIC and not BBR | 95.8, 96.0 | 96.7, 94.7 | Within the noise. |
| Send buffers are held to 600 kB | 97.9, 97.3 | 96.7, 96.1 | Small, and it would slow down every distant client. |

Pacing and small reads did as well with two fronts (99.3, 99.6) as three fronts did without them. We preferred the third front, since it needs no code.

Loading a file's tables when it is resolved was useful while the same gateway then served it. A gateway that steers no longer does so.

## Not built

- librados in place of Ceph's S3 gateway, which takes a fifth of all the processor time.

The keepers of blocks and their hedged reads are still there. Crowds need them, and so do clusters whose gateways
have no addresses of their own. So the read path did not end simpler than it began.

## Runs of full length

These are of 60 s on a 60 GB estate. The builds were run in batches, and not alternately.

| Build | Gb/s | On time | For each busy core | Sent for each byte served |
|---|---|---|---|---|
| Version 0.1 (`0dca324`) | 12 | 58.4, 59.4 and 60.4, 61.2 | 1.01, 1.04 | 1.59, 1.56 |
| Steering and three fronts | 12 | 93.5, 93.2 | 0.94 | 1.07 |
| The same, with half of all pulls for one file | 12 | 97.5, 97.0 | 1.18 | 1.07 |
| The same, with the usual mix | 14 | 89.7, 88.2 | 0.96 | 1.07 |
| `5574936`, with three more gateways in place of one etcd group | 12 | **74.0, 71.4**; 92.0, 91.4; 92.6, 92.3 | 0.86 to 0.90 | 1.07 to 1.12 |
| nginx from memory, pulls only, right after the 74.0 | 12 | 93.5, 94.2 | | 1.00 |
| nginx on the usual 16 gateways | 16 and 24 | 95.7, 95.6 and 92.1, 92.3 | | 1.00 |

Both runs of version 0.1, and three of the other six, also gave up on one to three pushes after 10 s. We have no figure for the
baseline (`ffbc4bd`), because the benchmark's `tessera status` call failed against its nodes.

In the run with 93.5%, 300 pulls were late. Of those, 128 lost most time in the object store, 102 in sending, 37 in a resolve's
metadata read and 22 in the network. Its gateways that were not fronts each moved 110 to 260 MB/s, in and out together, which is
about all that these machines can.

### Why the short runs were on time and these were not

We first suspected the larger estate, and then our own later changes. So we repeated the short run, alternating the build that had
reached 99.5% with `5574936`:

| Build | On time | Cores that the host took from the gateways |
|---|---|---|
| The earlier build, at first | 99.5, 99.2 and 99.2, 99.4 | 1.0, 1.6 |
| The same source, 40 minutes later | 84.3, 82.1; 86.5, 83.0; 90.4, 86.4 | 2.8, 3.1, 2.5 |
| `5574936`, between those | 88.7, 89.5 and 90.3, 89.1 | 2.5, 2.4 |

The later changes were not the cause. Most likely the machines had become slower: nginx, which had been on time at 16 Gb/s, was now just late at 12
(99.3, 98.9). That also shows how little slack the design has. At 12 Gb/s its gateways' links are nearly full, because each must
receive about 0.6 bytes for every byte that it sends. Fetching less is therefore the next thing to try, and not more tuning.
