# After a restore, an honest legacy hub was said to have gone backwards

**How it showed.** A branch was deleted through a gateway, and its creation through a gateway then got a 503 across a restore of the metadata. The hub listed the branch.
The repository was blocked for ever as `went-backwards`. A deletion that a restore forgets did the same.

**Found by.** The torture test, with seed 921570534 and `--embedded --duration 45s --stint 6s --teams 2 --faults empty-bucket,copied-store,frozen-through-restore`.
Its logs were not kept, so the cause is inferred. Both forms of it have been reproduced.

**Cause.** A ref may go backwards only if a record of a forwarded write explains it. A restore forgets the records made since its backup, and the hub keeps their effect.
A gateway that slept through the restore also sent its write when it woke, with a record in the old store alone.

**Fix.** Those records bear the store's epoch (`migration/src/restored.rs`). One of an earlier epoch gives way if the hub shows that it was undone, by the
[writes that it must refuse](stale_replica_undoes_early_write.md), which no replica answers. Later records, and the default branch, hold as strictly as before.
A gateway asks a cell whether its store has been replaced, just before it sends any write but a commit. `models/switch.pml` has the restore, and two more planted bugs.

That still believed a hub which had lost a side branch's place, and blocked a tag that was honestly moved back. So a record now gives way only to a write that [the cells have logged](../forgotten-writes.md), and a tag is believed where one has put it.

**What remains.** A change that no cell has logged needs a waiver. So can a write that had passed the gateway's check before the restore, and lands after it.
A repository's deletion is [logged and repeated](../removal-log.md) if it came through the API. One made on the hub's own pages is set aside, and waits for `migrate drop`.

**Test.** `restores.rs` and `forgotten.rs` in `lab/scenarios/tests/migration/`.

**Cost.** Three kinds of record gain a last field. After a restore, each imported ref is written once more, and each difference costs the hub a few refused writes.
A forwarded write other than a commit reads the claims in each cell, and waits up to a second for the first answer. Not measured.
