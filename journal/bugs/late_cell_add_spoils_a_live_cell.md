# A late `cell add` spoilt a live cell

**How it showed.** A `cell add` stalled, and its bucket was meanwhile added under the next number. It then wrote its own claims there, and no node could start.

**Found by.** An attack on a recent fix.

**Cause.** It failed as it read its claims back, which was before the step that takes them back.

**Fix.** It takes them back after that failure too, if another bucket has won its number (`ownership/src/add.rs`). If it is killed just then, or a claim lands later still, nodes [pass over that claim](timed_out_cell_add_spoils_a_live_cell.md).

**Test.** `an_addition_that_stalls_until_its_bucket_is_a_later_cell_does_not_spoil_that`.

**Cost.** None.
