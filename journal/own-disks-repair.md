# Repair on own disks

[The model](own-disks-models.md) fixes the order of one repair. It leaves open who repairs, which disk gets the copy, and when. None of that bears on safety, which is all in `crates/repair/src/refill.rs`.
The times on this page are arithmetic, and no repair of that size has been run.

## One worker leads, and the disks copy

| Option | Why not |
|---|---|
| A worker reads and writes the bytes | A lost 14 TB through one link of 10 Gb/s takes three hours, and crosses the network twice. |
| Each disk repairs its own volumes | Each would need the whole table, and "fewest copies first" needs one view. |
| A job in the queue for each volume | Jobs would go stale as disks return, and a disk could get any number at once. |
| **One worker plans from the tables, and tells a spare to fetch each object** | Chosen. 14 TB in packs of 8 MB over an hour is 490 small calls a second. |

The plan is a function of the two tables, so there is no state to hand over. Repair, draining, evening out and dropping a surplus are the same job: *bring this volume onto these three disks*.
The call that fills a spare is also the one that mends rot: "have a sound copy of this".

## Which spare

Few triples of disks should share a volume, since only those lose data when they fail together. A spare at random makes a new triple for every volume.

| Spares for the volumes of one triple | Disks that share the repair of one with 9 triples | 14 TB at 100 MB/s each | New triples |
|---|---|---|---|
| 1 | 9 | 4.3 hours | 9, in place of 9 |
| **4** | 36 | 65 minutes | 36 |
| Any | 220 | 11 minutes | 220 |

A spare takes two volumes at once in a repair, which would halve those times if the sources kept up. Triples only multiply as disks are replaced, and nothing gathers them again.

## Evening out

Free space was the first idea, and is the wrong one alone. It is a minute old, so moves overshoot, and disks that share a file system all report the same. The count of volumes for a disk's size is known at once.
Space only vetoes a move, or forces one at a gap of a fifth. Open volumes count only for a disk that has less than half of another's: writers replace an open volume that is moved, so the moves would never end.

## Beyond the model

- **A disk that was not listed is never ordered to erase.** It is only taken off the record. When it returns it offers its copy, which is compared before it goes. That costs one more pass, and means that nothing is erased unseen.
- **What two complete holders lack, and only the trash names, if anything does, is not copied.** The model copies whatever anyone listed, and so an old disk would spread what was purged.
- **One listing is enough once every other complete holder has been given up.** That is the operator's word, and not a proof. Giving up erases nothing.
- **An object that is needed, and that no disk can send, holds the repair up.** All else is copied. Going on would turn "damaged" into "absent", and would erase a copy that may still have most of its chunks.
- **A worker that hears no disk at all records nothing** while their marks are fresh, and one that hears under three machines lets another lead. Silence stops writes to a disk, so a worker with a wrong key could have stopped them all.

## What the tests found

`crates/repair/tests` runs the real holders in virtual time. Its random schedules have two writers with stale records, two workers, lost calls, drains, cuts, restarts, and two disks that are lost, emptied or put back.
Seed 170 found [a repair that never ended](bugs/a_spare_with_the_last_copy_is_no_source.md). After the fix, seeds 0 to 999 pass.
A scenario on real servers found that a drain was refused just after a machine had been added, because its disk was not yet in the log of disks.

## How long it takes, and how many triples are left

`tessera-lab measure repair` runs the real choice of triples and the real leader in virtual time, on disks that only take time. Each has 290 volumes, or 20 TB, and they are in three zones.
A disk now shares in sending only two volumes at once, so that reads go on. The table under [which spare](#which-spare), which counts only the spares, is therefore far too hopeful.

| Disks | One disk's repair: hours; GB/s | 2% at once, and at least one | Triples: as written; evened out; after a tenth were replaced |
|---|---|---|---|
| 6 | 23.6; 0.22 | 27.0; 0.22 | 8; 8; 8 |
| 25 | 11.9; 0.52 | 10.1; 0.60 | 73; 103; 199 |
| 100 | 15.0; 0.36 | 9.8; 1.24 | 297; 703; 1,263 |

That is one seed of `6392d4eb`. Its free space was up to 60 copies old, which made evening out overshoot, so the triples are too many. With the mended command, `89ff5549` gave this for one seed:

| Disks | One disk's repair: hours; GB/s | 2% at once, and at least one | Triples: as written; evened out; after a tenth were replaced |
|---|---|---|---|
| 6 | 29.6; 0.18 | 34.6; 0.18 | 8; 8; 8 |
| 25 | 10.8; 0.48 | 11.6; 0.46 | 71; 74; 75 |
| 100 | 8.0; 0.71 | 9.8; 1.19 | 298; 331; 382 |
| 650 | 6.9; 0.88 | 11.7; 6.39 | 1,950; 2,346; 2,980 |

A second run of the first three sizes, with the same seed, differed by up to a fifth in speed. So the seed does not decide everything.

**One disk's repair gains little beyond about 25 disks.** It lasts as long as its largest triple's, whose two survivors send it alone. Only the repair of many disks grows with the cluster. That is the price of few triples.

**We had thought that only repair adds triples.** Evening out took each volume from whichever disk was then the fullest, and so nearly every move made one.
We compared rules in a throwaway model of the counts alone, with 200 disks and one seed:

| A new disk takes | Triples once evened out, from 600 | After 20 replacements |
|---|---|---|
| More of a triple that it has begun, or else the fullest disk's smallest triple | 712 | 999 |
| The same with the largest | 759 | 1,555 |
| **The smallest, and a triple that is begun goes on until the two disks are even** | **630** | **754** |
| That, and first the triples that a repair has scattered | 616 | 673 |

The last rule moves a fifth more volumes, and needs a search of all triples. Six triples for each leader cut the mean repair from 6.1 hours to 4.1, and double the triples.
With the chosen rule and 650 disks, the model has 1,950 triples as written, 2,120 once evened out, and 2,551 after 65 replacements. A disk's repair takes 5.3 hours on average there, which is half of what the real code's few runs took.

## The chance of losing a volume

With `T` triples on `n` machines of one disk, `k` that fail at once lose some volume with the chance 1 − exp(−T · k(k−1)(k−2) / n(n−1)(n−2)).
One by one, with a yearly rate `r` and a repair that takes `w` years, a triple is lost at most 3r · (rw)² times a year: one disk fails, and then both others within `w`.
Both leave out damage on the last copy, and failures that share a cause.

These are the results for 18 PB of files, stored as 62,800 volumes on 650 machines of one disk each. `tessera-lab measure repair` works them out for other sizes.
A lost disk is sent by only about 18 others, so one of 20 TB takes 5 to 15 hours in any cluster of 25 or more.

| Some volume is lost | With the 2,980 triples that the real code has after five years |
|---|---|
| If 2% of the disks fail in a year, one by one, and a repair takes 6.9 hours | Once in 22 million years |
| If 13 machines, or 2%, are destroyed at once | 1.9% of the time, and 1.5% when the cluster is new |
| If those lie in two zones, and each volume has three | Never |
