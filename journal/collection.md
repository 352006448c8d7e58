# Collection that never stops uploads and never trusts a clock

## The problem

An upload is told "you need not send that chunk" just as the last file that holds the chunk is
purged. Somebody has to notice. Three things make that hard here: any node may sleep for a week
between two steps, no transaction spans partitions, and one chunk may be in 50,000 files.

## The designs

Only the last was built. The others fall to an argument or to a planted bug, not to a benchmark.

| Design | Why not |
|---|---|
| Stop writes while collecting, as restic and Docker's registry do | One account pushes hourly, and a mark at full size takes core-hours. |
| Delete only what is older than some age, as git and Kopia do | A writer that sleeps for longer than the age commits a file with no chunks. |
| Count references | Each upload of a popular chunk writes its counter. The counter and the root lie in different partitions, so a crash between them leaves a count that is wrong for ever. Only a mark could mend that, and then the counts add nothing. |
| Mark, then delete the unmarked | An upload may rely on a chunk after the mark has passed. Planted as `BUG_MARK_BEFORE_CONDEMN`, it loses a file within the first dozen seeds. |
| Name objects by their content | A late DELETE hits the same pack stored again. Planted as `BUG_KEY_IS_HASH`: the third seed. |
| **Hazard pointers** | Chosen. |

The writer **pins** and then looks for condemned chunks. The collector **condemns** and then looks
for pins. Each writes before it reads, so one of them always sees the other. The two halves are
`crates/store/src/rely.rs` and `crates/collector/src/protocol.rs`, and `models/gc.pml` checks them.

It costs an upload a pin and a read of each pack's record. It writes a record only to rescue a
condemned chunk, so sharing costs no writes: a scenario counts an upload's transactions before and
after its chunk comes to be in 50,000 files. What we pay is that space comes back only after a
whole mark, and a mark reads every manifest.

## Whole packs, or compaction

Deleting only packs that are wholly dead is simpler, and rewrites nothing. `tessera-lab measure
collection` pushes 30 checkpoints of 100 MB by both protocols, purges nine in ten, and compares the
store with a fresh one that holds the three survivors. The target is 1.15.

| Chain | Before | Whole packs only | With compaction | Bytes rewritten for each freed |
|---|---|---|---|---|
| Frozen layers, 75% shared | 5.52 | 1.17 | 1.000 | 0.11 |
| Scattered edits, 60% shared | 4.48 | 4.31 | 1.004 | 0.17 |
| Scattered edits, 90% shared | 1.76 | 1.76 | 1.001 | 1.21 |
| Shifted tensors, 75% shared | 2.97 | 2.95 | 1.002 | 0.38 |

Each figure is the worst of three runs, and "whole packs only" of two: it adds up the earlier sizes
of the packs that survived. One live chunk keeps a whole pack, and in three chains of four nearly
every pack has one. So we compact. Survivors keep their numbers, and no manifest changes.

The 1.00 flatters a large store. A pack with less than a tenth of its chunks dead is rewritten only
out of an allowance of 4 GiB a run, which covers all of this benchmark. Beyond it such packs stay,
which bounds the waste at 1.11, counted in chunks.

## What a mark costs

The same benchmark marks manifests of 4,000 runs over 100 packs each, on one node with the embedded
engines and six cores. Each time is the median of five marks; three runs are shown.

| Manifests | Microseconds for each manifest | Processor nanoseconds for each run of chunks |
|---|---|---|
| 100 | 396, 359, 1,487 | 820, 485, 460 |
| 200 | 338, 876, 2,075 | 423, 1,083, 833 |
| 400 | 306, 457, 1,327 | 370, 481, 470 |
| 800 | 254, 248, 1,007 | 315, 304, 286 |

Eight times the manifests took 5.1 to 5.5 times as long, since the fixed costs thin out. The machine
was shared, which shows in the short marks and in all of the third run. Processor time covers the
whole collection. A run took 5 bytes of manifest here, and takes more when its chunks are real.

**At 18 PB**, by arithmetic, with 275 billion chunks and about 320 ns and 5 to 10 bytes a run:

| | Runs of 16 chunks | Every chunk a run of its own |
|---|---|---|
| Runs | 17 billion | 275 billion |
| Processor time | 1.5 core-hours | 24 core-hours |
| Manifests read | 90 to 170 GB | 1.4 to 2.8 TB |

There is one request for each file: 18 million at most, since files have a gigabyte or more. A mark
that lasts more than ten seconds is offered to other workers in up to 256 stretches. Marks that
outgrow about 250 MB are spilled to the object store, sorted by partition, so memory stays bounded.

**On etcd and Ceph** (`measure collection --cluster`) the request costs more than the runs. One node, a busy
machine, Ceph's caches warm, three runs:

| Manifests | Milliseconds for each manifest | Processor milliseconds for each, over every daemon | Seconds for the rest of the collection |
|---|---|---|---|
| 100 | 8.5, 5.4, 6.6 | 16.9, 19.8, 17.3 | 0.8, 0.6, 0.5 |
| 200 | 2.4, 4.8, 3.9 | 11.9, 12.3, 13.2 | 0.4, 0.7, 0.5 |
| 400 | 3.3, 2.0, 4.2 | 8.9, 9.9, 8.7 | 0.7, 0.4, 1.0 |
| 800 | 2.9, 5.4, 3.3 | 7.7, 7.7, 7.3 | 0.8, 1.7, 1.1 |

Each further manifest takes about 6 ms of processor, five times what it does on the embedded engines. For 18 million
files that adds up to 30 core-hours to the table above, which had left it out. One worker at this pace would take
15 to 27 hours. The store had only 500 to 2,400 packs, too few to tell what each adds to the rest of a collection.

**Not measured:** a mark with spills, or with millions of pack records. And only
the mark is shared. One worker scans all the pack records twice, lists every object and reads its
record, and goes through the hints. With 200 million packs we expect that to be the larger cost.

## What went wrong

- The check for deep races was weaker than it looked. With `BUG_SWEEP_ALL_UNMARKED` planted, 50,000
  simulated schedules found nothing. [The simulation's entry](simulation.md) tells the rest.
- A stock Xet client trusts its own packs for 21 days, so with no grace it will name one that has
  been swept. No protocol of ours can prevent that. We refuse the upload and give that user a new
  chunk-API URL, under which the client's cache is empty, and the next attempt succeeds.
