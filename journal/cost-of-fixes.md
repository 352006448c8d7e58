# What the fixes have cost

Each page in [`bugs/`](bugs) says what its fix adds. This one has the sum, as far as it has been timed. Nothing has been tuned.

89b5310, from before the fixes, and a later commit ran in turn, three times each, on 32 cores that ran nothing else. Their host had other
tenants, which slowed some runs. A ratio is of the medians. Separate machines have not been timed since the fixes.

## The main job

**By its own rule, the embedded main job is now late at almost any load.** It asks for 99% of pulls on time, and about 1.1 to 1.7% are late at 12 Gb/s.
Nearly all of those are of files that are still on the legacy hub. Most likely they wait while a gateway [checks the whole file](bugs/library_whole_download_unverified.md) before its first range.

| `tessera-lab bench --seconds 10 --seed 7` | 89b5310 | acebe437 | Ratio |
|---|---|---|---|
| Pulls on time by the worse protocol, at 12 Gb/s | 96.3, 100, 100% | 98.9, 98.9, 98.3% | |
| Of those, ranges of files that have not switched | 99.3, 100, 100% | 94.9, 94.9, 94.9% | |
| Pulls on time at 24 Gb/s | 99.7, 99.9, 99.9% | 98.8, 98.4, 98.8% | |
| At 36 Gb/s | 99.0, 99.6, 99.2% | 89.2, 95.3, 45.5% | |
| Gb/s for each busy core, at 24 | 3.45, 3.33, 3.58 | 3.24, 2.85, 3.30 | 0.94 |

These two are of an earlier commit, before a second etcd member had to confirm each write:

| | 89b5310 | b1ad6cc3 | Ratio |
|---|---|---|---|
| The highest load on time, by `bench --from 24 --seconds 10`, Gb/s | 37.0, 37.0, 48.0 | 0, 1.8, 1.2 | **0.03** |
| `bench --cluster --gbps 10 --seconds 10`: pulls on time | 99.6, 99.7, 98.7% | 91.2, 95.5, 89.6% | |
| Gb/s for each busy core there | 1.27, 1.17, 1.13 | 0.71, 0.82, 0.76 | **0.65** |

On 75be7d3, three runs at 24 Gb/s were late too, where three of 89b5310 were on time.

## A push and a migration

`tessera-lab measure stream --size 2GB` moves one file at a time. Its speeds are shares of one core's SHA-256.

| | 89b5310 | acebe437 | Ratio | For each busy core |
|---|---|---|---|---|
| Pushed, all new | 0.63, 0.64, 0.63 | 0.57, 0.68, 0.60 | 0.96 | 0.90 |
| Pushed, 75% shared | 0.53, 0.56, 0.28 | 0.59, 0.60, 0.50 | 1.12, within the noise | 1.00 |
| Migrated, all new | 0.57, 0.64, 0.49 | 0.49, 0.46, 0.37 | 0.81 | 0.91 |
| Migrated, 75% shared | 0.59, 0.60, 0.63 | 0.57, 0.51, 0.51 | 0.86 | 0.79 |

In the simulation, a push before the switch may now wait 350 ms, where 300 to 320 were allowed, and make ten commits to the metadata and not nine. It
[looks for folders](bugs/push_deletes_a_folder.md), [by two routes](bugs/false_answer_deletes_a_folder.md), and [ends its offers](bugs/offer_outlives_forwarded_commit.md).

## After the later fixes

89b5310 and 21932a5 ran in turn in the same way, three times each. **The embedded main job is still just late at 12 Gb/s.** In each run, 7 of its 707 pulls
were late, all of files that are still on the legacy hub. Higher loads and the cluster were not timed again.

| `tessera-lab bench --gbps 12 --seconds 10 --seed 7` | 89b5310 | 21932a5 | Ratio |
|---|---|---|---|
| Pulls on time by the worse protocol | 100, 100, 100% | 98.9, 98.9, 98.9% | |
| Ranges of files that have not switched, on time | 100, 100, 100% | 95.6, 95.6, 95.6% | |
| Their time at p99, ms | 27, 29, 29 | 259, 286, 270 | **9.5** |
| Gb/s for each busy core | 4.34, 3.85, 3.90 | 3.38, 3.26, 3.28 | **0.84** |

| `tessera-lab measure stream --size 2GB` | 89b5310 | 21932a5 | Ratio | For each busy core |
|---|---|---|---|---|
| Pushed, all new | 0.67, 0.69, 0.62 | 0.64, 0.63, 0.61 | 0.94, within the noise | 0.88 |
| Pushed, 75% shared | 0.60, 0.58, 0.59 | 0.66, 0.63, 0.58 | 1.07, within the noise | 1.03 |
| Migrated, all new | 0.57, 0.61, 0.60 | 0.52, 0.50, 0.47 | 0.83 | 0.88 |
| Migrated, 75% shared | 0.66, 0.70, 0.71 | 0.54, 0.54, 0.53 | **0.77** | 0.73 |
| The same, by a node that has one core | 0.31, 0.33, 0.34 | 0.26, 0.24, 0.24 | **0.75** | |

Every migration was slower than the slowest of its kind on 89b5310. A node that has one core misses its target of 0.3, which 89b5310 met in all three runs.

Two ratios are lower than those of acebe437: that for each busy core in the main job (0.84, against 0.94 at 24 Gb/s), and that of a shared migration
(0.77, against 0.86). The two commits did not run side by side, so this does not show that the later fixes are the cause.

## After the last fixes

89b5310 and 3200dbb ran in turn in the same way, three times each. **The embedded main job is still just late at 12 Gb/s.** Of its 707 pulls, 11, 8 and 8
were late, all of files that are still on the legacy hub. None failed. Higher loads and the cluster were not timed again.

| `tessera-lab bench --gbps 12 --seconds 10 --seed 7` | 89b5310 | 3200dbb | Ratio |
|---|---|---|---|
| Pulls on time by the worse protocol | 100, 100, 100% | 98.3, 98.9, 98.9% | |
| Ranges of files that have not switched, on time | 100, 100, 100% | 94.9, 94.9, 94.9% | |
| Their time at p99, ms | 31, 33, 24 | 287, 264, 265 | **8.6** |
| Gb/s for each busy core | 4.10, 3.95, 4.11 | 3.24, 3.09, 3.12 | **0.76** |

| `tessera-lab measure stream --size 2GB` | 89b5310 | 3200dbb | Ratio | For each busy core |
|---|---|---|---|---|
| Pushed, all new | 0.71, 0.62, 0.63 | 0.64, 0.62, 0.64 | 1.01, within the noise | 0.92 |
| Pushed, 75% shared | 0.66, 0.63, 0.54 | 0.64, 0.60, 0.61 | 0.96, within the noise | 0.95 |
| Migrated, all new | 0.62, 0.55, 0.55 | 0.53, 0.47, 0.47 | 0.86 | 0.90 |
| Migrated, 75% shared | 0.68, 0.70, 0.64 | 0.57, 0.47, 0.54 | **0.79** | 0.72 |
| The same, by a node that has one core | 0.32, 0.31, 0.32 | 0.25, 0.25, 0.26 | **0.78** | |

Every migration was again slower than the slowest of its kind on 89b5310, and a node that has one core still misses its target of 0.3, which 89b5310 met in all three runs.

The migrations' ratios are about those of 21932a5. That for each busy core in the main job is lower (0.76, against 0.84). The two commits did not run
side by side, and the median of 89b5310 itself moved from 3.90 to 4.10, so this does not show that the last fixes are the cause.

## On cf40f67

89b5310 and cf40f67 ran in turn in the same way, three times each. **The embedded main job is still just late at 12 Gb/s.** Of its 707 pulls, 11, 7 and 8
were late, all of files that are still on the legacy hub. None failed. Higher loads and the cluster were not timed again.

| `tessera-lab bench --gbps 12 --seconds 10 --seed 7` | 89b5310 | cf40f67 | Ratio |
|---|---|---|---|
| Pulls on time by the worse protocol | 100, 100, 100% | 98.3, 98.9, 98.9% | |
| Ranges of files that have not switched, on time | 100, 100, 100% | 94.9, 95.6, 94.9% | |
| Their time at p99, ms | 32, 41, 26 | 304, 213, 267 | **8.2** |
| Gb/s for each busy core | 4.02, 3.61, 3.98 | 3.11, 3.46, 3.21 | **0.81** |

| `tessera-lab measure stream --size 2GB` | 89b5310 | cf40f67 | Ratio | For each busy core |
|---|---|---|---|---|
| Pushed, all new | 0.60, 0.58, 0.62 | 0.53, 0.62, 0.65 | 1.04, within the noise | 0.95 |
| Pushed, 75% shared | 0.55, 0.53, 0.55 | 0.50, 0.64, 0.65 | 1.16, within the noise | 1.11 |
| Migrated, all new | 0.56, 0.52, 0.57 | 0.44, 0.51, 0.47 | 0.84 | 0.91 |
| Migrated, 75% shared | 0.68, 0.65, 0.67 | 0.48, 0.55, 0.54 | **0.81** | 0.75 |
| The same, by a node that has one core | 0.34, 0.32, 0.33 | 0.23, 0.26, 0.26 | **0.78** | |

Every migration was again slower than the slowest of its kind on 89b5310, and a node that has one core still misses its target of 0.3, which 89b5310 met in all three runs.
On all cores, a shared migration did 0.20 to 0.22 for each busy core. That misses the same target, but so did 89b5310 this time, with 0.27 to 0.29.

The migrations' ratios are about those of 3200dbb. That for each busy core in the main job (0.81) lies between those of 3200dbb and 21932a5 (0.76 and 0.84).
That of a shared push is higher (1.16, against 0.96), but the runs of cf40f67 fell on both sides of those of 89b5310. So these runs show no further cost and no gain,
though cf40f67 and 3200dbb did not run side by side.

A few small fixes after cf40f67, to `verify`, to the client's errors and to wget's HEAD, were not timed.

## From 0.2 to 0.3

f4b1c68b and 10fab394 each ran `tessera-lab bench --seconds 10 --unscaled` three times, embedded at 24 Gb/s and then on the cluster at 14. These are medians.

| | f4b1c68b | 10fab394 |
|---|---|---|
| Embedded: Gb/s for each busy core | 3.13 | 3.15 |
| Cluster: the same | 0.85 | 0.77 |
| etcd's busy cores | 3.3 | 4.4 |
| Processor seconds of both runs, with their preparation | 999 | **1,902** |

No run of the cluster was on time. Five transfers failed on the older build, and one on the newer.

**The processor time goes to one fix.** Sampling each process showed etcd busy while the benchmark presents its 4,096 tokens, before the load. The nodes' counters then named a scan of `member-removals`.
On a hub without ids, [a new member's token](bugs/renamed_member_with_a_new_token.md) is compared with all limited members, who lie in all 4,096 partitions. A trial build left that scan out:

| On the cluster | f3817bfc | Without the scan |
|---|---|---|
| Processor seconds | 1,483, 1,435, 1,457 | 769, 755, 743 |
| Seconds to present the tokens | 30.2, 29.0, 28.9 | 9.4, 8.7, 8.3 |
| A new token's private pull at p50, ms | 160, 130, 198 | 53, 53, 91 |
| Pulls on time by the worse protocol, % | 97.6, 97.0, 69.7 | 93.0, 99.0, 96.3 |

In the third run of f3817bfc, 14 pulls and 9 pushes timed out. We did not trace that. We kept the scan, since it closes a hole. An index of limits by organisation would replace it.

## The first fixes after 0.4

673b733c and 2be6cf4a took turns on a machine of 32 cores that ran nothing else, with `tessera-lab bench --seconds 10 --seed 7`. Shares are those of the worse protocol. No transfer failed.

| | 673b733c | 2be6cf4a |
|---|---|---|
| `--unscaled --gbps 24`: pulls on time, % | 99.1, 99.1, 99.1 | 99.1, 99.1, 99.1 |
| Pushes on time, % | 97.4, 97.4, 100 | 97.4, **92.3, 94.9** |
| `--cluster --objects disks --gbps 14`: pulls on time, % | **98.9, 98.0**, 100 | 100, **98.9, 97.6** |
| Pushes on time, % | 100, **92.3**, 100 | 100, 100, **84.6** |
| Seconds that the host stole from those runs | 2, 11, 2 | 51, 20, 16 |
| Processor seconds of both runs, with their preparation | 779, 852, 817 | 807, 843, 784 |

Pulls show no cost. Pushes may be later on one node, but that is six late ones against two, of 117 each. Our filter cut off the figures for each busy core.
The later fixes to copies and to S3's queue were not in that build. With 5 MB/s for each connection to S3, six uploads [take 37 s, against 13](bugs/distant_s3_gets_one_pack_at_a_time.md), in an unoptimised build.

## The speed work after 0.4, on one machine

`673b733c` and `1d201873` took turns, three times each, with seed 9107 and the latter's laboratory. They were release builds, on 32 AMD EPYC cores that ran nothing else. No transfer failed. Shares are those of the worse protocol.

| | 673b733c | 1d201873 |
|---|---|---|
| `--unscaled --gbps 24`: pulls on time, % | 99.6, 99.6, 99.6 | 99.4, 99.1, 99.4 |
| Pushes on time, % | 97.6, 97.6, 100 | **92.7**, 95.1, **92.7** |
| A typical Xet push, ms | 179, 173, 134 | 124, 125, 123 |
| Gb/s for each busy core | 3.16, 3.32, 3.54 | 3.34, 3.38, 3.43 |
| `--cluster --objects disks --gbps 20`: pulls on time, % | 99.2, **97.3, 98.8** | **98.6, 97.1, 97.0** |
| Pushes on time, % | **90.9, 87.9, 90.9** | **93.9, 78.8, 81.8** |
| The slowest push, s | 2.0, 2.3, 1.9 | 2.9, 3.5, 3.5 |
| etcd's cores | 4.2, 4.2, 4.0 | 3.5, 3.4, 3.5 |
| Gb/s for each busy core | 1.40, 1.32, 1.44 | 1.54, 1.47, 1.46 |
| Seconds that the host stole from those runs | 14, 35, 3 | 5, 29, 17 |

**One machine gains no punctuality, and loses a little.** It has no round trips or tunnels to save, and [its one disk is the limit](transfers-given-up.md). etcd takes a sixth less.
On one node, two or three Xet pushes of 41 are late where at most one was, as after the first fixes. On own disks, the slowest push takes half as long again in every pair. We have traced neither.
