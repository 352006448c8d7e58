# Steering by what each gateway has cached

## The problem

With [steering](steering.md), about 92% of pulls were on time at 12 Gb/s. A gateway received 0.6 bytes for each one that it sent, and
that filled its link. It was chosen by a hash of the repository and by its load, so it only *probably* had the chunks. A short cold read
also still waited for a pack's record, then for its table, and then for its bytes.

Every figure is one run of 60 s on 80 cores of separate machines: the share of pulls on time, for whole-file and then Xet clients.
**The target of 99% at 12 Gb/s was not met, and no load was on time three times of three.** One build's runs differ by more
than most of the changes below do, so trust the counts of bytes more than the shares.

## Who should serve a download

| Option, at 12 Gb/s | Machines | On time | Fetched for each byte served |
|---|---|---|---|
| Two homes by hash, then by load | 16 gateways of two cores | 89.5, 87.0 | 0.45 |
| **Ask six homes how many of twelve sampled chunks they have** (`1b60dcf`) | The same | 88.9, 87.2 | 0.35 |
| That, caching chunks encoded (`8920199`) | The same | 87.8, 86.0 | 0.32 |
| That, and steering short downloads to a cache too (`8920199`) | The same | 89.4, 87.1 | 0.31 |
| Two homes by hash, then by load | 4 fronts and 32 gateways of one core | 95.7, 96.8 | 0.51 |
| **By samples** | The same | 96.8, 97.3 | 0.42 |

We chose samples. They fetch a fifth less and save 7 to 9% of all processor time, and the choice became one formula in place of a list
of cases. They are chunks and not files, so they also find what was cached for another version or another repository. We had expected
that fetching less would put many more pulls on time. It gained a point at most.

Encoded chunks fetched a little less again, but the whole cluster did 12% less for each core. Steering short downloads changed nothing.

## One wait for the object store

A root now says where its chunks lay when it was written (`2270fbc`). A short read asks for the pack's table and for those bytes at
once, and for no record. The checksums confirm the guess, and a wrong one costs a round trip. A review found that a stale location in a stalled
cell blocked every reader of that pack, so the record is now asked after a second (`3852d6f`).

| | Without | With |
|---|---|---|
| Idle and cold: resolve and 64 KiB, over nginx | 6.43 | 5.20, and 5.28 on another cluster |
| The main job, with locations used for reads of up to 4 MiB | 96.8, 97.3 | 95.1, 95.7 |

The main job became worse, probably because a read of megabytes then sends nothing until all of it has come. So locations are used only up to
512 KiB, which is one batch anyway. They do not move the main job. They also exist only for manifests that lie in their root, so
**files of the real size gain nothing** until the pages of a manifest carry locations too.

## What else was tried

| Change | Result | Kept |
|---|---|---|
| Storage daemons of two cores, and half as many | With 26 of one core, one was saturated: its reads took 75 ms and the others' 2 to 6. From 83.4, 81.5 to 91.8, 89.4. | Yes |
| Nodes read their claims and do not list them (`3821c10`) | Each listing asks every storage daemon. Those made twice as many operations as all reads of data. No change in lateness could be told apart. | Yes |
| 16 serving gateways of two cores, or 32 of one | 96.6, 94.9 and 97.1, 96.5, against 96.8, 97.3. Two cores had fewer late long pulls, and fetched less. | Two cores |
| Three gateways that take all pushes (`c9f13e6`) | 93.9, 92.4, and pushes were no quicker. | No |
| That, reading 16 MiB ahead and not 6 | 95.7, 93.6 | No |
| [Gradual enrolment](legacy-load.md#enrolling-repositories-gradually) | Late pulls in the first 4 s: from 29 to 11 at 6 Gb/s, from 35 to 13 at 8, and from 70 to 10 at 12. | Yes |

## The result

These are all the runs without a fault of the last build, on one cluster and in order. The first three had holding of downloads on.

| Gb/s | On time | Cores that the hosts took from etcd | Late pulls | Lost most in a resolve's metadata read | In the object store | Sending | At the legacy hub |
|---|---|---|---|---|---|---|---|
| 6 | 99.1, just under 99 | 0.2 | 21 | 5 | 3 | 3 | 6 |
| 8 | 99.5, 98.9 | 0.0 | 25 | 4 | 1 | 3 | 8 |
| 12 | 97.7, 97.6 | 0.1 | 105 | 5 | 62 | 14 | 8 |
| 16 | 77.7, 75.1 | 0.6 | 1,499 | 388 | 887 | 44 | 28 |
| 8 | 95.3, 93.3 | 1.0 | 171 | 122 | 13 | 6 | 11 |
| 8 | 93.9, 90.9 | 1.0 | 234 | 184 | 12 | 6 | 15 |
| 12 | 82.2, 77.8 | 0.8 | 905 | 573 | 224 | 35 | 20 |
| 12, half of all pulls for one file | 94.6, 94.0 | 0.5 | 256 | 172 | 26 | 10 | 13 |
| 6 | 93.2, 91.2 | 0.6 | 178 | 125 | 16 | 14 | 6 |

On the same machines, nginx had 99.7% on time at 16 Gb/s. At 8 Gb/s, version 0.1 (`0dca324`) had 91.0, 90.9 while the hosts took 0.1 cores from etcd,
and the baseline (`ffbc4bd`) had 74.2, 54.0 while they took 0.6. Version 0.1 had about 60% on earlier layouts, so **part of what we
had credited to steering may have been the layout.**

## What to do next

1. **One slow etcd member seems to make every load late.** Halfway through these runs the hosts began to take processor time from etcd's machines, three
   times as much from one as from either other. A read [asks all three members](../crates/metadata/src/etcd/unanimous.rs), and gives the last
   25 ms and more before it turns to the log. With the leader frozen, a resolve's median was 27 ms and not 6. A read should need only the
   two quicker members. That changes a safety rule, so it needs its model first.
2. While etcd is well, the object store's tail is the limit from 12 Gb/s on, although its machines are only half busy.
3. Up to 8 Gb/s, half of the late pulls are in the first four seconds, when every cache and connection is cold.
