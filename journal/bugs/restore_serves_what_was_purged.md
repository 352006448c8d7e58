# A restore served what had been purged or deleted

**How it showed.** An owner purged a leaked file from a public repository, and deleted another repository. After a restore of the last backup, anybody could download both. The audit log had gone back too, so nothing named them.

**Found by.** A script that compared what survives a restore: revocations, blocks and hidings did.

**Cause.** Only the collector logged removals, up to a day later, and a restore read those entries only to explain missing chunks.

**Fix.** [A removal is logged before it is acknowledged, and a restore repeats it.](../removal-log.md)

**Test.** `lab/scenarios/tests/ownership/removals.rs`, and `models/removals.pml`.
