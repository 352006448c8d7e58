# A refused `cell add` deleted a live cell's claims

**How it showed.** A copy of a store was given a bucket while the original repeated a failed addition of it. The copy was refused, but the original no longer started.

**Found by.** An attack on a recent fix.

**Cause.** The copy saw the bucket unused, and began to delete its claims. The repeated addition listed the cell with those claims before the deletions landed.

**Fix.** [That step is removed](copy_takes_a_listed_cells_bucket.md).

**Test.** `an_addition_deletes_no_claim_that_another_wrote`.

**Cost.** None beyond that fix's.
