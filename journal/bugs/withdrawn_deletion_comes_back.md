# The record of a refused deletion came back, and freed a name

**How it showed.** The simulation's `lies` story failed once in 18,000 fresh schedules. The hub falsely denied a repository, a
creation took its name, and its acknowledged files were hidden.

**Found by.** The simulation.

**Cause.** A gateway had recorded a deletion before forwarding it. That commit timed out and was sent again. The hub refused the
deletion, so the record was withdrawn, and then the first attempt landed. A deletion of unknown outcome explains a later denial,
so the name counted as free. The record of a ref's deletion could return in the same way.

**Fix.** Those records are written on condition of one more record for the name, which each withdrawal rewrites
(`migration/src/write_log.rs`). `models/withdrawal.pml` checks that, and also that one gateway's withdrawal cannot leave another's
timed-out record with no owner. It makes that gateway's second attempt conflict, but a commit looks once more for its first attempt after a
conflict, and from then on that attempt cannot land.

**Test.** `an_attempt_that_lands_late_does_not_bring_a_withdrawn_deletion_back`.

**Cost.** A new table, `migration-withdrawals`, with at most one record for each name. One more read for each forwarded deletion.
