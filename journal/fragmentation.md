# Should chunks be stored twice, to be read faster?

## The problem

Each checkpoint takes its unchanged chunks from the packs of all those before it. With scattered
edits, the sixtieth is a patchwork. It must read, cold, at 0.7 of the first's speed, and fetch at most
1.2 stored bytes for each that it serves. A *cap* stores some chunks again to keep files in fewer
pieces, but a chain may take only 1.05 of exact deduplication.

`tessera-lab measure fragmentation` pushes 60 checkpoints of 256 MB that share 90%, with edits of 1
to 4 MiB. It restarts the node before each read. With no cap, the first run gave 0.90 on a directory
and **0.63 on Ceph**. Bytes were not the trouble (0.73 for each served). Requests were: 1,344 for
each GB against 270, and all daemons together used 12.5 processor seconds a GB against 7.3.

## Two caps, and a change to the reader

- **Packs.** Each 8 MiB of a new file may draw on so many earlier packs, as in Lillibridge's paper.
  The store was born with this one, at 24.
- **Short stretches.** The shortest pieces are stored again, beside the window's new chunks, up to a
  percentage of the new bytes.
- **Whole runs.** No cap: the reader fetches ahead in steps of up to 4 MiB, and nearly every step
  ended within a run, which then took two requests. Now a step may go on to the end of a short run.

These counts are the same in every run.

| | Space, over exact | Requests per GB |
|---|---|---|
| The first checkpoint | | 270 |
| The sixtieth: no cap, or 24 packs | 1.000 | 1,344 |
| 6 packs | **1.156** | 1,172 |
| Short stretches, 4% | 1.024 | 1,184 |
| Whole runs | 1.000 | 1,133 |
| Whole runs and short stretches, 3% | 1.019 | 1,020 |
| Edits of 128 to 512 KiB: whole runs | 1.000 | 4,156 |
| The same, and short stretches, 3% | 1.026 | 3,430 |

Commit `6b72651` has both caps, chosen by `TESSERA_FRAGMENTATION_CAP`. The cap on packs is gone. At 24
it never acted, and at 6 it paid six times the space for the same saving. A reader pays for each
piece, not for each pack.

## Speed

The sixtieth over the first, with whole runs. Each figure is the median of a run's rounds.

| | No cap | Short stretches, 3% |
|---|---|---|
| Ceph, an idle machine of 32 cores, three runs | 0.89, 0.87, 0.91 | 0.86, 0.93, 0.93 |
| Processor seconds per GB of the sixtieth, in those runs | 8.3, 8.3, 9.5 | 7.8, 8.4, 8.3 |
| Ceph, a busy machine | 0.81, 0.77 | 1.00 |
| A directory, the idle machine | not run | 1.08, 0.97, 1.00 |
| A directory, the busy machine | 0.90, before whole runs | 0.78 |

Before whole runs, the busy machine gave 0.63 and 0.65 with no cap, 0.65 with 6 packs and 0.52 with
short stretches. Single rounds there ranged down to 0.19, so these rank nothing, and the idle machine
was not run before the change. Trust the counts. All these runs read up to 32 MiB ahead, which is no
longer the default with S3; [the earlier figures](earlier-figures.md#the-sixtieth-checkpoint-cold) have later ones.

## The choice: no cap, by default

We expected to need one, and shipped short stretches at 3% for half an hour. But its gain in time is
within the noise, and its cost is not: chains of only ten checkpoints grew by 0.8 to 2.4%, to save a
tenth of the requests for cold reads late in long ones. Two percent of an estate buys far more than
the few cores that those requests take.

## And then no cap at all

It stayed for a while as `rewrite_percent`, for an object store whose requests are dearer than its space. We compared it once more on `020d30f`, with
a new chain of sixty checkpoints of 128 MB (`measure fragmentation --size 128MB --seed 4417`). These are counts, so one run of each suffices.

| Edits | Cap | Space, over exact | Requests per GB of the sixtieth: whole | In ranges of 10 MiB |
|---|---|---|---|---|
| 1 to 4 MiB | none | 1.000 | 1,242 | 1,812 |
| | 3% | 1.012 | 1,125 | 1,717 |
| 128 to 512 KiB | none | 1.000 | 4,781 | 5,817 |
| | 3% | 1.025 | 4,008 | 5,078 |

The first checkpoint takes 344. So the cap does save 5 to 16% of the requests for the worst file of a chain, but leaves it at 3 to 12 times the first's, charges every file
for that in space, and has never made a read measurably quicker. We deleted it with its setting.

## What else we learnt

- **Pieces stop shrinking.** An edit makes two ends and erases those that it covers. So runs settle
  at about half an edit's length, however long the chain. It is small edits that hurt, not age.
- **No cap within 1.05 rescues small edits.** With the smaller ones the sixtieth takes 13 to 15 times the first's
  requests either way. One round on a busy directory gave 0.60 and 0.38; Ceph was not run. Expect the
  target to be missed there. Next we would try rewriting only the checkpoints that are read often.
- **A cap can undo itself.** A write learns whole packs, so it could pick the old copy of a chunk that
  the last version had just stored again. It now prefers the copy that its predecessor uses.
- **A cap reaches only whole files.** A Xet client chooses its own pieces. It has a guard of its own,
  as does `tessera push`, which acts when pieces average under four chunks.
