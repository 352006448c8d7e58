# Meeting the rate that was asked for

## The problem

The embedded main job stopped at 44 to 48 Gb/s, where migration fell below its 22% although half the cores were
idle. We had written that migration gives way to pulls. That was a guess, and we had not tested it.

So we ran the migration of a 48 Gb/s job, limited to 1,500 MB/s, under an eighth of its users on twelve cores.
There was little to give way to, and it still fell short. These are its MB in each second.

```text
483 1568 1333 1551 1499 1463 1000 1293 1038 1029
```

We saw two ways to lose time, and neither was the processor. We fixed them together.

- **The start.** The first second goes in listing and importing history. A lane began only when it was first booked.
- **Bookings.** A node books one slot at a time, and a slot is at most 20 MB. So 1,500 MB/s needs a synced commit
  every 13 ms, on a disk that is busy with packs. Time that was lost could be made up for only 300 ms.

## The options

- **Book the arrears.** A booking takes all that its lane left unused in the last second, but nothing from before
  the operator's last order. Slow bookings become large ones, and the average never exceeds the limit.
- **Rations as well.** The last seconds looked like a tail of long strands, which had been getting no more than
  short ones. So the strand with most left took up to sixteen times as much at each turn. This is in 6357add.

| MB/s over the ten seconds; 1,320 passes | Runs | |
|---|---|---|
| Before (1a9b501) | 1,226, 1,380, 1,306 | |
| **Arrears** | 1,465, 1,485, 1,483 | Kept |
| Arrears and rations | 1,488, 1,497, 1,463 | No better; removed |

**The tail was the wrong guess.** Both new rows also wrote packs directly. One more run had rations and the kernel's
cache, and moved 542 MB/s; compilers were writing to the same disk then.

## What holds it now

`tessera-lab bench --gbps 56 --seconds 10` on an idle machine with 32 threads. The commits alternated, with new seeds.

| | Before (1a9b501) | After (adb6df7) | After, at 68 Gb/s |
|---|---|---|---|
| Migration, % of reads | 9.0, 14.2, 13.6 | 18.9, 20.3, 20.4 | 9.3, 6.3, 2.6 |
| Pulls on time by the worse protocol, % | 99.3, 99.5, 99.7 | **97.8, 96.1, 96.7** | 77.7, 67.2, 39.9 |
| The node's busy cores | 17.0, 17.4, 17.4 | 16.4, 16.7, 16.2 | 16.5, 16.2, 15.8 |

**No run passed.** Migration moves half as much again, and pulls pay for it. The node uses no more processor time at
68 Gb/s than at 56, while everything slows. We suspect the one disk, which takes the packs, the cold reads, the
legacy hub's uploads and every sync; and at adb6df7 [new packs were never cached](written-bytes.md#packs-and-the-kernels-cache).
But the load and the legacy hub take nine or ten more of the 32 threads, and we did not record the disk in these runs.
That commit also had its cache in huge pages, which were later shown to make pulls late and were given up.

## What it costs pulls

`tessera-lab measure migration-cost --pairs 1 --seconds 15 --estate 3GB`, with the node, the legacy hub and the load
all on three cores of a busy machine. The p99 of all pulls with migration, over that without; the target is 1.25.

| Before | After |
|---|---|
| 1.26, 1.95 | **1.62, 2.61** |

**It is missed when there are no spare cores, and probably by more than before.** Each p99 rests on about four pulls.
A migration that makes up for lost time presses hardest just after the node was busiest. Fewer turns at the legacy
hub (`courtesy.rs`) hardly slow it, since a turn lasts only while a piece is awaited.

## Two ways to give way more

The same measurement with `--pairs 2`, so on twice as many pulls, after [the work on a cold node](cold-start.md). Nine
ran at once, each on three cores of its own and with its data in memory, so this is about processors alone.

| With migration, over without | All pulls | Ranges of what had switched |
|---|---|---|
| **As it is** (`190219e`) | 1.32, 1.00, 1.26 | 1.55, 1.37, 1.87 |
| No arrears from before users last suffered (`67ef281`) | 1.35, 1.04, 1.55 | 2.07, 1.15, 1.16 |
| The work of writing at niceness 19, not 5 | 1.31, 1.11, 1.27 | 1.47, 0.95, 0.73 |

**Neither helps the p99 of all pulls, which is at the target or just over it.** The arrears were another wrong guess,
and are back. Niceness 19 does seem to spare short reads, but on a full node it would leave pushes almost nothing, so
it is a setting (`upload_niceness`) and not the default. That p99 belongs to the longest files, which use whatever the
cores have left. The legacy stand-in makes up every migrated byte on those same cores, and no priority of ours governs
it. Next we would move it to others, to see how much of the rest is ours.

## A legacy hub with one core

`measure migration-cost --legacy-cores 1` keeps the hub on one core, and all else on the others. [Its one run on a quiet machine](release-0.4-figures.md#other-runs) came later.
Two runs were made on a busy machine, with a poorly optimised build from before [tokens were tried after the switch](../docs/migrate/tokens.md).

| Load | p99 of all pulls, without and with migration | Ratio |
|---|---|---|
| 1 Gb/s, one pair | 432 and 450 ms | 1.04 |
| 4 Gb/s, two pairs | 217 and 712 ms | **3.3** |

At 4 Gb/s the pulls of switched repositories suffered as much as the others, so the hub may not be the cause. There was no control with a free hub.
Six runs of 3bf09ecb on a quiet machine, with a free hub and with one core, all passed the 200 s that we had given them and left no figures. Each had four estates to prepare, and the benchmark now waits for the examination of tokens, which took about a minute in other runs. We did not rule out a hang.

We also logged which requests of a whole migration and its `verify` take no turn under `request-rate`. Of about 670, those were 49 under seals, which book their turns beforehand, and about 20 that do not grow with the repositories.
The bytes of files are not counted, since they have their own limit. `every_request_of_a_whole_migration_counts_against_the_limit` now counts every route.
Nothing yet gives a client's request the hub before a worker's, beyond the window that shrinks when users' reads slow down.
