# The main job on separate machines

## The questions

On one machine of 32 cores, a cluster is 55 to 63% on time at 20 Gb/s, and 88 to 90% when bulk requests to a cell are held back. The processors are the limit there: the nodes, etcd, Ceph,
the load and the legacy hub share them, Ceph's threads queue, and every GET takes 100 ms whatever its size. That machine therefore cannot tell us these:

1. When the engines have cores of their own, and slow disks, what makes a pull late? The reference cluster is the smallest that answers this.
2. Does a frozen etcd member still cost pulls, now that a read needs only two?
3. Does the distance from nginx grow with the number of machines? That needs the 264 on which `020d30f` was measured.

## The answers

**Correction.** The links were not full. [A later entry](queues.md) has the real causes.

1. **The gateways' links, and round trips in a row.** At 12 Gb/s the main job was 55 to 59% on time, where `020d30f` was 4% and nginx 98 to 99%. **The target is missed,** at 8 Gb/s too.
2. **Yes, five points,** in one pair of runs, which is also about how much two like runs differ. The longest wait was 7.8 s against 2.2, for [another reason](frozen-follower.md).
3. **Not asked.** With the reference cluster 40 points behind nginx, 264 machines would have been a known miss.

No answer was wrong in any run, and `verify` passed after the one run that asked for it.

## The runs

Each is 20 s on an estate of 24 GB, with cold caches, on the same 106 machines. The builds had no link-time optimisation, which [costs the nodes](busy-cells.md#the-release-build) a fifth or more.
The hosts took 4 to 11% of the gateways' processor time, the machines' speeds can differ twofold, and their traffic passes through tunnels on their own cores.
Figures are the % of pulls on time: whole files / Xet.

| Build | Arrangement | Main job at 12 | At 8 | Pulls alone at 12 | At 8 |
|---|---|---|---|---|---|
| nginx | | | | 99.6, 98.8, 99.1, 98.0 | 97.7, 97.4 |
| `020d30f`, unscaled | Fronts get every GET | 4.3 / 3.9; three pulls failed | | 16.5 / 15.2 | |
| `cee4f65` | The same | 69.7 / 55.0 | 80.3 / 73.2 | 80.9 / 72.7 | |
| | No fronts | 60.9 / 46.9 | 81.3 / 63.7 | 75.6 / 60.3 | 84.7 / 74.2 |
| | No fronts and no steering | | | | 66.6 / 64.3 |
| | Fronts get GETs that name their client | 78.4 / 61.6 | 86.9 / 71.3 | 79.8 / 68.3 | |
| | The same, reading 12 MiB ahead | | | 86.9 / 76.2 | |
| | The same, an etcd follower frozen | | 84.5 / 66.5 | | |
| `de162f2`, with [two trials](busy-cells.md#two-designs-that-lost) switched off | Fronts get GETs that name their client | 71.4 / 54.7, and a push failed; 77.2 / 59.1; 75.3 / 57.6 | | 90.9 / 79.3; 91.4 / 78.6 | |
| | The same, `download_pace = 0` | 79.1 / 61.5; 78.6 / 61.7 | | | |
| | Steering by shown speed | | | 91.1 / 75.0; 91.9 / 78.4 | |
| | A crowd is 12 downloads | | | 90.9 / 76.6 | |
| | Reading 12 MiB ahead | | | 88.8 / 76.1 | |

Reading further ahead gained eight points once and lost three the next time, so one run here cannot show a gain of that size. Both runs without admission were better than all three with it, by two to seven points.
It held no download in any of them, so that is probably chance, but it needs a proper comparison.

The fewer round trips of a cold resolve (`d0e6e9b`) came from these runs, and have not been measured here.

## What makes a pull late

**Fronts carried a fifth of the bytes.** They are meant to carry a fortieth. hf_xet up to 1.2 cannot be redirected, and the benchmark had had no such client when fronts were designed.
Every resolve then waited behind those bytes. We first guessed that fronts no longer paid, but without them it was worse still. Instead the load balancer now sends requests without a user agent to the other gateways.
Late pulls that lost most in a resolve's or a revision's metadata fell from 112 to 24, and the main job gained seven points. Pulls alone did not gain. This is a change of deployment, and of the benchmark's balancer, and no gain of the product's.

**The links are nearly full.** One download from nginx runs at under 1 Gb/s here. At 12 Gb/s the gateways send 14 and also receive 10, from Ceph, keepers, pushers and the legacy hub, so each of those behind the fronts moves about 1.4.
nginx's machines receive nothing, and its slowest pulls still use 97% of their allowance. Most late pulls lose most in `object_store`, `send` or `peer`, which are all that link.

**A short pull has time for few round trips.** One takes 3 to 5 ms on an idle link and 20 to 40 on a busy one, and the pull is allowed 100. Idle and cold, 64 KiB took 51 ms, 28 of them to resolve, against 7 from nginx.
A cold Xet pull asks for a revision, a resolve, a reconstruction and the bytes, each of which may read the metadata, and then a table and a pack.

So the next designs to try are those that take bytes off the gateways' links or trips off a cold pull: keeping a short file's table with its root, letting fronts read no packs themselves,
and giving clients that cannot be redirected a gateway without a hop to a keeper.

## What went wrong

- The first start failed: every machine needs Ceph's files, even one that runs none of it, since it writes the cells' settings.
- A mirror of the legacy hub was lost during a visit, which went on as designed.
- In the first run of `de162f2` the gateways sent 1.41 bytes for each one served, against 1.17 to 1.23 in all other main jobs with fronts. The nodes' own counters do not explain it, and it did not recur.
