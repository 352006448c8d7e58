# A copy of a store took a listed cell's bucket

**How it showed.** A `cell add` listed its bucket and then failed. A copy of the store added that bucket under another number, and the original no longer started.

**Found by.** An attack on a recent fix.

**Cause.** An addition deleted [earlier claims](timed_out_cell_add_spoils_a_live_cell.md) from a bucket that looked unused. But a cell is listed before it is used.

**Fix.** That step is removed. Nothing in a bucket tells a failed addition's claims from those that a copy of the store has listed.

**Test.** `an_addition_deletes_no_claim_that_another_wrote`.

**Cost.** If another bucket takes a failed addition's number, its bucket must be emptied before it is added (`known_issue_a_failed_addition_reserves_its_bucket`).
