# The figures of release 0.4

Every run is here, and [the manual](../docs/performance.md) has their summary. All were of release builds, on virtual machines with 32 AMD EPYC cores and one virtual disk, which ran nothing else.
There were three such machines, so compare only within a section. Their hosts were shared: *stolen* is the processor time that the host took during a run and its preparation.

The main job is `tessera-lab bench --seconds 10`, with `--unscaled` on one node and on Ceph. Pairs of figures are whole files, then Xet. No answer was wrong in any run.

## Beside 0.3

`0ec98d25`, which is 0.3, and `695e15fc` ran in turn, in three rounds. Both ran under the laboratory of the latter, which waits until the known tokens have been examined.
So **no difference in this table is the laboratory's.** Figures that were published with 0.3 came from a laboratory that left that work to the run, and cannot be compared with these.

| Setup, Gb/s | Seed | Build | Pulls on time, % | Pushes | Failed | Migration, % | Gb/s a core | Cores: nodes; etcd; storage | Stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| One node, 24 | 952124 | 0.3 | 99.7, 98.6 | 100, 100 | 0 | 25.1 | 3.07 | 7.81 | 0 |
| One node, 24 | 952124 | 0.4 | 99.6, 99.1 | 100, 100 | 0 | 24.6 | 3.42 | 7.02 | 0 |
| One node, 24 | 952224 | 0.3 | 99.2, 99.3 | 97.6, 95.0 | 0 | 25.0 | 3.11 | 7.73 | 1 |
| One node, 24 | 952224 | 0.4 | 99.1, 99.0 | 95.1, 95.0 | 0 | 24.9 | 3.16 | 7.60 | 9 |
| One node, 24 | 952324 | 0.3 | 99.8, 100 | 100, 97.6 | 0 | 24.9 | 3.34 | 7.19 | 1 |
| One node, 24 | 952324 | 0.4 | 85.5, 76.6 | 68.3, 58.5 | 0 | 23.4 | 2.75 | 8.74 | 174 |
| One node, 32 | 952132 | 0.4 | 99.3, 99.6 | 98.2, 100 | 0 | 24.5 | 3.09 | 10.35 | 7 |
| One node, 32 | 952232 | 0.4 | 99.7, 98.9 | 100, 100 | 0 | 24.9 | 3.23 | 9.91 | 2 |
| One node, 32 | 952332 | 0.4 | 99.8, 99.5 | 100, 98.2 | 0 | 24.8 | 3.29 | 9.72 | 6 |
| One node, 40 | 952140 | 0.4 | 96.2, 95.4 | 26.7, 36.5 | 0 | 18.6 | 2.54 | 15.78 | 31 |
| One node, 40 | 952240 | 0.4 | 99.2, 98.5 | 93.2, 84.9 | 0 | 23.7 | 3.03 | 13.21 | 4 |
| One node, 40 | 952340 | 0.4 | 98.4, 98.0 | 80.3, 74.6 | 0 | 22.7 | 2.89 | 13.85 | 15 |
| Own disks, 14 | 952114 | 0.4 | 100, 100 | 100, 100 | 0 | 24.3 | 1.49 | 5.17; 3.13; 1.07 | 4 |
| Own disks, 14 | 952214 | 0.4 | 99.8, 99.7 | 100, 100 | 0 | 24.1 | 1.42 | 5.52; 3.13; 1.21 | 35 |
| Own disks, 14 | 952314 | 0.4 | 99.6, 99.4 | 96.0, 100 | 0 | 25.7 | 1.43 | 5.49; 3.12; 1.17 | 23 |
| Own disks, 20 | 952120 | 0.4 | 84.8, 83.7 | 15.2, 15.2 | 3 | 14.7 | 1.79 | 7.06; 2.77; 1.37 | 16 |
| Own disks, 20 | 952220 | 0.4 | 87.9, 83.7 | 21.2, 15.6 | 0 | 16.9 | 1.93 | 6.63; 2.44; 1.30 | 5 |
| Own disks, 20 | 952320 | 0.4 | 99.9, 99.3 | 93.9, 90.6 | 0 | 25.5 | 1.56 | 7.52; 3.76; 1.53 | 1 |
| Own disks, 30 | 952130 | 0.4 | 93.3, 91.2 | 28.0, 38.0 | 0 | 20.5 | 1.60 | 12.03; 4.21; 2.56 | 42 |
| Own disks, 30 | 952230 | 0.4 | 91.0, 89.1 | 11.8, 16.0 | 0 | 17.6 | 1.65 | 11.67; 4.11; 2.40 | 20 |
| Own disks, 30 | 952330 | 0.4 | 90.9, 88.5 | 15.7, 25.5 | 0 | 18.0 | 1.61 | 11.89; 4.34; 2.47 | 32 |
| Ceph, 14 | 952114 | 0.3 | 96.0, 97.2 | 60.0, 45.8 | 0 | 23.3 | 0.74 | 7.28; 4.69; 6.89 | 71 |
| Ceph, 14 | 952114 | 0.4 | 99.8, 99.4 | 96.0, 83.3 | 0 | 23.7 | 0.88 | 6.28; 3.22; 6.44 | 19 |
| Ceph, 14 | 952214 | 0.3 | 86.2, 84.5 | 45.8, 30.4 | 0 | 19.8 | 0.78 | 6.94; 4.54; 6.39 | 121 |
| Ceph, 14 | 952214 | 0.4 | 92.1, 90.9 | 41.7, 47.8 | 0 | 22.7 | 0.90 | 6.00; 3.16; 6.43 | 43 |
| Ceph, 14 | 952314 | 0.3 | 83.1, 76.6 | 28.0, 20.0 | 1 | 20.6 | 0.83 | 6.66; 4.64; 5.62 | 380 |
| Ceph, 14 | 952314 | 0.4 | 97.4, 95.5 | 60.0, 68.0 | 0 | 24.5 | 0.84 | 6.61; 3.40; 6.69 | 95 |
| nginx, 14 | as above | | 100 in all three | | 0 | | 29.7, 29.7, 27.9 | 0.47, 0.47, 0.50 | 0 |
| nginx, 30 | | | 100 in all three | | 0 | | 26.6, 29.3, 28.1 | 1.13, 1.02, 1.07 | 0 |
| nginx, 40 | | | 100 in all three | | 0 | | 24.7, 29.4, 27.5 | 1.62, 1.36, 1.46 | 0 |

- **On one node, the runs show no gain over 0.3.** At 24 Gb/s, 0.4 was on time once and 0.3 twice. The 99.0 is rounded up, and missed. The host starved the third run of 0.4.
- **On Ceph, 0.4 was better in every pair, but the host took two to four times as much from 0.3.** The firm gain is etcd's, at 3.2 to 3.4 cores against 4.5 to 4.7. Reads of token tables fell from about 31,000 to 3,300.
- **Two runs on own disks at 20 Gb/s were worse than any at 30,** and three pushes failed in one. The host took little from them, and they used fewer cores, as runs that wait for the shared disk do.
  We kept no phases, so that cause is a guess. [Earlier builds](main-job-on-disks.md#the-later-build) had 71 to 99.6% at that load on other machines. No run here rules out that the last changes to the disks' writes made it worse.
- Where migration fell behind, a higher figure for each core is no gain.
- 0.4 [spaces out the examination of new tokens](starts-and-new-tokens.md), which can put some of that work off until after a run. We did not measure how much.
- Ceph ran at one load only. A second run of small files and of lost servers was planned, and time ran out.

## Beside the baseline

`ffbc4bd` and `7b85ccd5` ran in turn, both under the laboratory of the latter, with `bench --nginx` added.

| Setup, Gb/s | Seed | Build | Pulls on time, % | Pushes | Given up | Migration, % | Gb/s a core | Cores: nodes; etcd; storage | Stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| One node, 24 | 941124 | baseline | 100, 99.9 | 100, 100 | 0 | 25.0 | 3.51 | 6.84 | 1 |
| | | 0.4 | 99.8, 99.7 | 100, 100 | 0 | 24.8 | 3.46 | 6.94 | 1 |
| | 941224 | baseline | 100, 100 | 100, 100 | 0 | 24.8 | 3.66 | 6.56 | 1 |
| | | 0.4 | 99.7, 99.5 | 100, 100 | 0 | 24.9 | 3.70 | 6.48 | 0 |
| | 941324 | baseline | 100, 100 | 100, 97.2 | 0 | 25.0 | 3.55 | 6.76 | 0 |
| | | 0.4 | 99.5, **98.6** | 100, 97.2 | 0 | 24.7 | 2.96 | 8.11 | 24 |
| Ceph, 14 | 941114 | baseline | 86.4, 76.4 | 68.0, 60.0 | 0 | 1.2 | 1.23 | 3.61; 3.98; 3.82 | 1 |
| | | 0.4 | 79.6, 78.2 | 12.0, 12.0 | **5** | 17.5 | 1.03 | 5.27; 2.83; 5.49 | 39 |
| | 941214 | baseline | 80.9, 66.6 | 64.0, 50.0 | 0 | 6.9 | 1.13 | 4.19; 3.91; 4.31 | 5 |
| | | 0.4 | 98.3, 97.6 | 68.0, 62.5 | 0 | 24.4 | 0.85 | 6.51; 3.30; 6.72 | 5 |
| | 941314 | baseline | 30.5, 25.7 | 19.2, 4.0 | 0 | 0.2 | 1.17 | 4.10; 2.83; 5.07 | 423 |
| | | 0.4 | 98.2, 92.5 | 53.8, 56.0 | 0 | 23.9 | 0.81 | 6.71; 3.33; 7.19 | 61 |
| Own disks, 20 | 941320 | 0.4 | 97.6, 97.8 | 84.8, 75.0 | 0 | 24.2 | 1.44 | 8.42; 3.70; 1.79 | 90 |
| nginx, 24 | those of one node | | 100 in all three | | 0 | | 28.8, 30.1, 27.4 | 0.83, 0.80, 0.88 | 0, 0, 1 |

- **On one node, 0.4 is no faster than the baseline.** It costs the same for each core, and has a few more late pulls.
- **On Ceph it was better in two pairs, and no better in the first,** where it gave up five transfers, four of them pushes. We did not trace those.
- The workload and the deadline are the same, but the work is not. The baseline cannot shrink `--legacy-check-size`, so both ran unscaled. It offers Xet to every Xet client, where 0.4 sends a tenth of all pulls as whole files. It lacks the checks that later fixes added.
- On Ceph the baseline hardly migrated, so its figures for each core are not comparable. Nor are the 48 Gb/s of [its own benchmark](baseline.md), which had no users or tokens.

## Own disks at 20 Gb/s, before and after the last changes

`a869d76b` and `e385e321` ran in turn, the older first, with three seeds. The older had 89.1, 88.3 and 99.5% of pulls on time, and the newer 88.0, 86.8 and 86.3. They gave up two and five whole-file pushes.
So both can be late at this load, but **the newer was worse in every pair, and a regression is not ruled out.** It is not traced.

## The build

These are single runs of `cargo build --release`, with the crates already downloaded. The rebuild adds a function to `store`, and builds only `tessera`.

| | `0ec98d25` | `a869d76b` | Ratio |
|---|---|---|---|
| Clean build, s | 507 | 305 | 0.60 |
| Until `tessera` was ready, s | 412 | 245 | 0.59 |
| Its processor seconds | 8,360 | 4,834 | 0.58 |
| Rebuild, s | 335 | 180 | 0.54 |
| Code by `size`, MB | 146.7 | 91.9 | 0.63 |
| The section `.text` alone, MB | 119.3 | 73.4 | 0.62 |

## Real sizes

This is one run of `measure real-size --targets-only --downloads /dev/shm` on `a869d76b`, at the default of 10 GB. Memory is the node's peak, less the chunks in its cache.

| Transfer | Seconds | MinIO's, or the legacy hub's | Ratio | Readings of the stored bytes | Memory, MiB |
|---|---|---|---|---|---|
| aws, up | 44.2 | 29.2 | **1.51** | 1.00 | **551** |
| aws, cold down | 31.6 | 29.5 | 1.07 | 1.00 | 286 |
| `tessera`, up | 33.0 | 34.9 by s5cmd | 0.94 | 1.01 | **674** |
| `tessera`, cold down | 18.9 | 27.8 | 0.68 | 1.01 | 308 |
| `tessera`, a tenth changed | 11.5 | 34.9 | 0.33 | 1.005 | **647** |
| Own disks: up | 47.5 | | | 1.01 | **588** |
| Own disks: cold down | 12.8 | | 2.6 times one disk's speed | 1.01 | 276 |
| Own disks: a tenth changed | 13.9 | | | 1.00 | **576** |
| 3,000 small files, up | 2.83 | 1.90 | **1.49** | 0.90 | 415 |
| The same, cold down | 1.29 | 1.50 | 0.86 | 1.00 | 248 |
| `hf upload` before the switch | 67.2 | 47.1 | **1.43** | | 358 |

**Two targets that [2 GB had narrowly met](real-size.md#on-a-quiet-machine) are missed at 10 GB,** those of aws and of `hf upload`. The push of a tenth went the other way, as its fixed cost predicted.
The push of small files [was made faster](real-size.md#small-files-again) after this run.

## Git

`measure git` on `a869d76b`. Each cell has Tessera's median seconds in three rounds, and then its multiple of `git http-backend`'s. Bytes were 0.83 to 1.10 times git's.

| History | Push of all | Clone | Clone of depth 1 | Push of 10 commits | Fetch of 10 |
|---|---|---|---|---|---|
| 20 commits | 0.08; 1.17 | 0.06; 0.94 | 0.05; 0.90 | 0.04; 0.62 | 0.04; 0.61 |
| 10,000 commits | 3.78; **6.19** | 1.19; 1.80 | 0.07; 0.83 | 0.05; 0.79 | 0.07; 1.09 |
| 20,000 files | 2.54; **2.91** | 1.04; 1.14 | 1.11; 1.12 | 0.05; 0.72 | 0.08; 0.86 |
| 4,000 refs | 13.24; 1.53 | 0.50; 1.30 | 0.15; 1.06 | 0.18; 0.65 | 0.23; 1.17 |
| Inline files of 4 MB | 2.38; 1.92 | 0.90; 1.06 | 0.56; 0.27 | 0.39; 0.40 | 1.11; 0.83 |

The worst round was within 15% of its median, except for two pushes of inline files: 3.26 s for all, and 0.50 s for ten commits.

## A lost server

`measure lost-machine FAULT --rate 11.2`, once each, for the default 35 s. No transfer failed. The slow disk was not run, for lack of time.

| Build | Fault | On time, %: before; after | Pulls after | At the lost gateway | Late at sound ones | Their longest wait, s | Longest push, s | Three copies after, s |
|---|---|---|---|---|---|---|---|---|
| `a869d76b` | Killed | 100; **86.1** | 2,010 | 0 | 279 | **6.5** | 10.7 | 30 |
| | Frozen | 99.5; **86.7** | 2,128 | 11 | 275 | **5.0** | 14.2 | 40 |
| | Cut off | 100; **93.7** | 2,196 | 12 | 128 | **2.3** | 7.0 | 35 |

That build lacks [the fix for pulls that waited for a stalled import](bugs/pull_waits_for_a_stalled_import.md), whose effect has not been measured.
The runs of `a869d76b` are worse than [the earlier ones](lost-machines.md#at-peak) of nearly the same product, which were 5 s shorter and on another machine. The host took 132 s over these three. No run was without a fault.

## Other runs

`measure migration-cost --legacy-cores 1` on `a869d76b` pooled three pairs at 4 Gb/s, and took 346 s. So its earlier runs had been cut short, and had not hung.

| p99, ms | Without migration | With it | Ratio |
|---|---|---|---|
| All pulls | 148 | 141 | 0.95 |
| Pulls of what had not switched | 173 | 283 | **1.64** |
| Pulls of what had switched | 118 | 129 | 1.09 |
| Ranges | 26.1 | 25.6 | 0.98 |
| Ranges of what had switched | 21.8 | 23.8 | 1.09 |

`measure delta-codec` ran once on the same build.

| Chain | Without deltas | The second file | The chain | Encoding; decoding, GB/s |
|---|---|---|---|---|
| RL, one step apart | 0.672 | 0.006 | 0.106 | 1.73; 5.07 |
| RL, 50 steps apart | 0.672 | 0.055 | 0.184 | 1.23; 3.22 |
| Fine-tuning | 0.672 | 0.292 | 0.444 | **0.64; 1.42** |
| Pre-training | 0.672 | 0.495 | 0.672 | **0.47; 1.00** |

## The targets

A figure marked (†) is from an [earlier build](earlier-figures.md) or from the entry that its row links to, and was not measured again.

| Work | Target | Measured | Why it was missed |
|---|---|---|---|
| The build | 60 MB of code | **92.5 MB** | [The profile that reaches it](build-time.md) costs nodes 15% more processor. |
| | Half the time, clean and after a change | **0.60 and 0.54** | Boxed futures were the only step that cost nothing at run time. |
| | The main job costs no more for each core | One node: 3.42, 3.16 and 2.75 against 3.07, 3.11 and 3.34. Ceph: 0.84 to 0.90 against 0.74 to 0.83. | Met, but for the run that the host starved. | |
| Own disks | On time at 30 Gb/s, with 95% of pushes | **89 to 91% of pulls, and 12 to 28% of pushes.** It is on time at 14. | [etcd's syncs share one disk](main-job-on-disks.md#what-limits-it) with three copies of every pack. Behind that, the writing of packs falls behind. |
| | 2.2 Gb/s for each core | **1.4 to 1.6** when on time | It allows 9.1 cores at 20 Gb/s, and the nodes alone take most of those. |
| | A disk server's distance from its roofline | [1.0 to 3.4 times](own-disks-server.md#the-roofline) (†) | |
| Short pulls | A cold resolve in 2 trips | Not measured by itself | |
| | A short pull's trips: mean 3, most 8 | 2.9 and **18** (†) | The longest was not traced. |
| | A push's trips: 21 whole, 23 by Xet | **34.6** and 19.5 (†) | That run had nine whole-file pushes, and some were before the switch. Other runs had 18 to 31. |
| | 11 commits for a migrated file | **[14.8](a-repositorys-commits.md)** (†) | Hints are the largest part, and fewer of them lost deduplication. |
| | A switch reads no tokens | [Only those known to be limited](trials-after-the-switch.md) (†) | |
| | etcd takes 1.6 cores at 14 Gb/s | **3.1 to 3.4** | No cause of its calls is large any more. |
| | Ceph is on time at 14 Gb/s, with 1.3 for each core | **One run of three, with 0.84 to 0.90** | Ceph and etcd alone take nearly the 10.8 cores that 1.3 allows. The late pulls of these runs were not traced. |
| | Pulls' p99 within 1.25 during migration, with a hub of one core | 0.95 for all, and **1.64** for those that the hub serves | Nothing gives a client the hub before a worker, beyond a window that shrinks. That cause is inferred. |
| | The same cost with a million tokens, and a linear import of history | Met (†) | |
| | One node: 4.5 Gb/s for each core, and on time at 40 | **3.1 to 3.4** when on time, and **95.4 to 98.5%** at 40 | [What is left is spread thinly](node-cost.md), over the kernel and many functions. |
| Git | Twice the time and bytes of `git http-backend` | Met in 23 cases of 25. First pushes take **6.2 and 2.9** times as long. | Git keeps the pack as it came, and [we turn it into records](git-speed.md). |
| | Its acceptance script holds | [It does](release-0.4-check.md) | |
| Real sizes | aws up in 1.2 times MinIO's time | **1.51** | Each part is hashed, stored and read back before its answer, and aws sends ten at once. |
| | A tenth changed: half the time, and one reading | 0.33, and 1.005 | |
| | Small files in MinIO's time, up and down | **1.49** and 0.86 | Each file costs two commits. |
| | An upload before the switch in 1.3 times the hub's time | **1.43** | The client waits while each part's pack is synced and read back. |
| | A cold pull at twice one disk's speed | 2.6 | |
| | A node stays within 512 MiB | **551 to 674** for large uploads, and at most 415 otherwise | [Packs on their way, and freed memory that the allocator keeps](real-size.md#memory). |
| | Every interface is timed | Only the transfers that the targets need | There was no time for the rest at 10 GB. |
| Deltas | Stored shares of 0.15 and 0.48 | The codec gives 0.106 and 0.444, but **the store still keeps 0.67** | No pack uses the codec. It yielded to the main job. |
| | Encoding at 1 GB/s and decoding at 2 | Met for RL, and **0.64 and 1.42** for fine-tuning | Probably the prefix coder. It was not profiled. |
| | Cold pulls of deltas, and a really trained chain | Not measured | There is nothing to pull. |
