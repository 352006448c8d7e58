# The main job on own disks

Own disks were to be on time at 30 Gb/s, at 2.2 Gb/s for each busy core. **They are on time at 14, and at 20 in [one run of three](#the-later-build), at about 1.45.** Ceph is still just late at 14, at 0.85.
What limits them on one machine is the disk that etcd and the packs share.

All runs are `tessera-lab bench --seconds 10` on 32 virtual cores that ran nothing else, with one virtual disk that wrote 2.2 GB/s to `dd`. Shares are by the worse protocol.
Runs on disks are scaled, and the others unscaled, unless a row says otherwise. No answer was wrong.

## The benchmark first

It restarted its nodes before they had examined all known tokens, which left that work to the run. It now waits until their commits about tokens end.
That is the laboratory's change, so `0ec98d25` ran again under it, in turn with `f6befa01`. The latter has boxed futures, many fixes and the rate outside etcd's log.

| | `0ec98d25` | `f6befa01` |
|---|---|---|
| One node at 24 Gb/s: % of pulls on time | 99.6, 99.5, 99.3 | 99.9, 98.1, 99.3 |
| Gb/s for each busy core | 3.47, 3.06, 3.14 | 3.40, 3.08, 2.90 |
| Ceph at 14 Gb/s: % of pulls on time | 95.5, 44.1, 90.5 | 96.4, 84.7, 90.5 |
| % of pushes | 78, 0, 44 | 42, 36, 39 |
| Migration, % | 22.3, 12.6, 18.6 | 24.2, 18.2, 21.4 |
| Gb/s for each busy core | 0.84, 1.01, 0.80 | 0.78, 0.82, 0.77 |
| etcd's cores | 4.5, 3.7, 4.7 | 4.0, 3.9, 3.9 |
| Reads of token tables | 30,907; 10,256; 33,582 | 32,979; 32,791; 32,540 |

In the second pair, the host took 317 processor seconds from `0ec98d25`, and 14 of its transfers were given up. Boxing shows no cost that these runs can tell from noise.
We had guessed that the mend would remove most reads of tokens. They stayed, and fell to about 3,300 only when switches stopped reading tokens.

## A wrong build, and a wrong conclusion

To save time, `9bcb896d` was built with `lto = "off"`. Single runs had 99.2% of whole-file pulls on time at 14 Gb/s (unscaled), 90.3 at 20 and 73.5 at 30, or 80.2 with one etcd group.
Its Xet pulls do not count, since a trial that was later undone refused some of them Xet. Nodes took 15 cores at 30, and we concluded that the processor was the limit.
A profile then showed a sixth of their time in `array::map` and its helpers: `off` also stops inlining between the units of one crate. Use `lto = false` for a quick build.

## What limits it

`8f6a1fc8`, with the release profile:

| Gb/s | Pulls on time, % | Pushes | Migration, % | Cores: nodes; etcd; disks |
|---|---|---|---|---|
| 20, seed 1 | 71.2 | 6 | 12.0 | 5.9; 2.6; 1.1 |
| 20, seed 2 | 98.3 | 66 | 24.8 | 8.6; 4.1; 1.9 |
| 20, seed 3 | 96.6 | 58 | 24.3 | 8.0; 3.9; 1.7 |
| 25, under `perf` | 59.9 | 2 | 7.8 | 6.9; 2.4; 1.0 |
| 30 | 72.5 | 8 | 11.4 | 11.1; 3.3; 1.9 |
| 30, with 8 threads for each process's runtime | 70.0 | 10 | 12.6 | 10.1; 3.3; 1.8 |
| 20, with all folders in a tmpfs | 36.5 | 7 | 14.7 | 13.1; 4.3; 5.0 |

The worse a run was, the fewer cores it used. Most late pulls lost their time in `metadata`, `token` and `memo`, where a resolve's median was 2 to 7 ms and its p99 up to 1.1 s.
The tmpfs was meant to take the disk away, and told nothing: it took more processor than it saved, perhaps for its 14 GB of fresh pages.

So the last runs, of `5b997fbb`, took turns with runs in which etcd did not sync (`ETCD_UNSAFE_NO_FSYNC=true`). **That breaks a promise, and is a diagnosis and no result.**

| Disks at 30 Gb/s | As it is | etcd does not sync |
|---|---|---|
| Whole-file pulls on time, % | 58.8, 58.3, 77.2 | 99.8, 99.7, 99.5 |
| Xet pulls | 57.5, 59.6, 79.0 | 99.7, 98.6, 95.9 |
| A short pull's resolve: p99 of its wait for metadata, ms | 1,823; 1,685; 643 | not noted; 20; 24 |
| Pushes on time, % | 4, 0, 6 | 23, 12, 6 |
| What late pushes waited for most | Metadata | The disk servers |
| Migration, % | 7.9, 6.7, 12.6 | 19.5, 19.2, 16.0 |
| Cores, as medians: nodes; etcd; disks | 8.8; 2.6; 1.2 | 11.4; 5.3; 2.4 |
| Gb/s for each busy core | 2.37, 2.68, 2.16 | 1.58, 1.58, 1.56 |

- **Pulls wait for etcd's syncs.** We infer that those queue behind the packs, since they are quick at 14 Gb/s. We did not time the syncs themselves.
- **Behind that limit is the writing of packs.** Pushes and migration still fell behind. Whether that is the one disk or the disk servers' way of writing is open.
- **The left column's figures for each core are no achievement.** They divide the offered load by the cores of a cluster that was mostly waiting.
- **2.2 for each core is out of reach even then.** It allows 13.6 cores, and the nodes alone take 11.4.

[The earlier figures](earlier-figures.md#the-main-job-on-one-machine) have the other runs of that build.
At 14 Gb/s on disks, etcd takes 3.1 cores for about 13,000 batches in 10 s, of which under 1,000 are reads from two members.
Of about 3,400 commits, 900 are hints, 900 files, 550 jobs, 300 migration, and 200 to 250 each tokens, notes and names. Its target of 1.6 cores needs fewer of all of them.

## The later build

`32aa5db5` and `1096269d` took turns at `bench --cluster --objects disks --seconds 10`, with the release profile, on AMD EPYC cores, and with no warm-up.
Each pair had one seed: 7120, 7220 and 7320 at 20 Gb/s, and 7130, 7230 and 7330 at 30. Each build ran under its own laboratory.

| | `32aa5db5` at 20 | `1096269d` at 20 | `32aa5db5` at 30 | `1096269d` at 30 |
|---|---|---|---|---|
| Whole-file pulls on time, % | 98.4, 86.2, 92.6 | 99.9, 95.7, 97.1 | 90.5, 72.9, 87.4 | 83.7, 86.1, 76.5 |
| Xet pulls | 98.7, 86.6, 95.1 | 99.6, 94.4, 97.8 | 89.4, 73.0, 85.8 | 83.7, 83.2, 75.7 |
| Whole-file pushes | 72.7, 24.2, 34.4 | 81.8, 51.5, 90.6 | 17.6, 5.9, 13.5 | 11.8, 17.6, 1.9 |
| Xet pushes | 75.8, 30.3, 43.8 | 90.9, 66.7, 87.5 | 28.0, 2.0, 28.8 | 14.0, 10.0, 0 |
| Migration, % | 24.8, 19.4, 23.9 | 24.9, 25.5, 26.3 | 16.8, 11.2, 13.7 | 12.5, 14.5, 7.8 |
| Transfers given up | 0, 0, 0 | 0, 0, 0 | 0, 5, 0 | 0, 0, 20 |
| Nodes' cores | 8.74, 9.01, 8.91 | 8.05, 7.98, 7.91 | 11.19, 9.91, 10.20 | 10.89, 10.08, 8.47 |
| etcd's | 4.21, 3.76, 3.81 | 4.13, 3.59, 3.77 | 4.04, 3.44, 3.77 | 3.83, 3.54, 2.80 |
| Disk servers' | 1.80, 1.99, 1.97 | 1.75, 1.84, 1.73 | 2.34, 1.79, 2.08 | 2.09, 1.97, 1.13 |
| Gb/s for each busy core | 1.36, 1.36, 1.36 | 1.44, 1.49, 1.49 | 1.71, 1.98, 1.87 | 1.78, 1.92, 2.42 |

- **At 20 Gb/s the later build was better in every pair,** and its nodes took a tenth less processor time. It was still late in two runs.
- **At 30 it is no better,** and was worse in two pairs. Work fell behind in all six runs, so their figures for each core are no achievement, least of all the 2.42.
- The host favoured the later build. Over each seed's two loads, the cores waited for it 50, 47 and 135 s under `32aa5db5`, and 34, 40 and 27 s under `1096269d`.

## The ladder

`bench machine --ladder` takes the job apart. It has run once, on the wrong build above: `lab/bench/small-disks.toml` in namespaces, at 4 Gb/s.
There are eight gateways, one of them a front, and each link carries 1.6 Gb/s in both directions together. Only whole-file pulls are shown.

| Step | On time, % | Median, ms | p99, ms | Gateways sent + received, Gb/s |
|---|---|---|---|---|
| nginx | 100 | 27 | 1,030 | 4.0 + 0.0 |
| Real requests, answered from memory | 95.5 | 37 | 2,421 | 4.0 + 0.0 |
| Real metadata, free bytes | 100 | 38 | 1,629 | 4.0 + 0.1 |
| Pulls alone | 86.8 | 77 | 4,651 | 5.0 + 1.5 |
| The whole job | 75.2 | 98 | 6,286 | 5.4 + 2.8 |

Metadata costs little here, where a trip has no delay. The dearest steps are real bytes and then the background work, and in both, over half of the late pulls lost most in `send`.
The likely reason is the last column. A server that also stores carries twice nginx's traffic on the same link, about two thirds of what the link can take, and two long pulls then often meet on one.
That would explain "sending and the network" on separate machines, but it is one run, and not on them. The second row is below the third, so noise is at least five points: the stand-in picks its senders at random.

## A smaller release

The profile of [`trials/smaller-release.patch`](trials/smaller-release.patch) ran in turn with the tree's, on disks at 20 Gb/s and the same seeds. It makes `tessera`'s code 64 MB in place of 91.
Nodes took 9.8 and 9.3 cores against 8.6 and 8.0, which is 14 and 16% more. In the first pair both builds were far behind with their work, and took 8.3 and 5.9.
So it stays out. That is for its profile alone. Its units without `opt-level = "s"` have not been timed.

## What to try next

1. Give etcd a disk of its own, on separate machines: `bench machine --machines 'm{0..74}' --objects disks --ladder 12`. That layout has not been run.
2. Find why a read of etcd waits for a sync at all, and take the note that a resolve writes (`memo`) off its path.
3. Time a disk server's writes beside the bare disk's, at 1 GB/s from four servers at once.
