# Work that takes days

## The problem

At 18 PB a collection takes many hours, a check of all data takes weeks, and a restore reads every record. A review killed each at 80%, and found that it
began again, which is 1.8 times the reads. The target is 1.2. It also found that a scrub made one pass over *all* roots for each partition in which it found
damage, and that a pass which took over an hour was taken over by another worker, for ever. A lost disk damages all 4,096 partitions.

## The choice

Each kind of work saves its progress whenever a fortieth of what it has read would otherwise be lost (`collector/src/checkpoint_policy.rs`). We rejected a timer, because
tests would then depend on the machine's speed. With this rule a small store never saves, and the largest saves a few hundred times.

| | What is saved | Why resuming is safe |
|---|---|---|
| Collection | Its note, its marks and its finished steps, as one object | The protocol already lets a collector sleep at any point. A resumed run is one that slept, provided that it keeps the note with the marks. Noting anew and keeping the marks loses files: `BUG_RESUME_NOTES_AGAIN` in `models/gc.pml`. |
| Check | The last pack in each partition, and the partitions in which nothing was wrong | Partitions with findings are checked again, so no finding is saved or lost. |
| Restore | The same, and a digest of the part of the listing that it has compared | It resumes only if every cell still has the epoch of the interrupted attempt, so no other store has deleted anything. A bucket promises no order, so if the digest differs it compares the whole listing again. |

**Resuming takes a flag.** If a plain `check` resumed, it could exit with 0 although a pack had been damaged before it was started. A plain `gc run --grace 0s` would
leave new garbage, and a plain restore would not see what the operator had just put right. Only scheduled collections resume by themselves.

**Marks are saved as a copy, and not as spills.** Spilling at each save would have needed no new format. But each spill costs one GET for each partition
whenever the marks are used, so every run would have paid for the few that are killed. A copy is read only by a run that resumes. This was weighed by argument.

`tessera-lab measure resuming` counts records and GETs on engines in memory, with 16 partitions. Killed at 80% and resumed, as a multiple of one whole run:

| Files | 2,000 | 8,000 | 32,000 |
|---|---|---|---|
| `gc run` | 1.11 | 1.09 | 1.13 |
| `gc run --grace 0s` | 1.10 | 1.06 | 1.07 |
| `check` | 1.04 | 1.03 | 1.02 |
| `check --read-data` | 1.05 | 1.04 | 1.05 |
| `backup restore` | 1.04 | 1.01 | 1.01 |

A collection loses most, because four of its sixteen partitions are in flight, and a partition's step is saved only when it is finished. For the same reason
nothing is saved within one huge repository's roots. A restore's figures start once its records are loaded. Loading is not resumed, and nor is a dry run.

## The scrub

Damage now only leaves a note. One worker then makes a pass over the roots, when the round ends or after a day, and at most once in an interval. It records each
partition that it finishes. While it works it renews its record, so only a worker that has died is taken over. `tessera-lab measure damaged-scrub` has twenty
workers scrub a store that has lost a quarter of its objects. At 500, 2,000 and 8,000 files each root is checked exactly twice, also when each scan of roots takes two hours.

The price is that `scrub status` names files later: within a day for the first damage, and within an interval for what follows. The pack is marked, and the alert raised, at once.
