# A late request of a failed `cell add` kept a node from starting

**How it showed.** The command timed out, and the bucket was added again under another number. The first command's claim then landed. If it had landed earlier, the bucket could not be added.

**Found by.** An attack on a recent fix.

**Cause.** [Claims are withdrawn](late_cell_add_spoils_a_live_cell.md) only once, and a node refused a bucket that had a stray one.

**Fix.** A bucket's claims give it exactly one number: the one with the greatest epoch, then one with an id, then the highest (`objects/src/owner.rs`). Claims to other numbers are passed over. The rule does not use the store's list, which a restore may lack.
A bucket is still listed only while it has no claim to another number, so it never becomes two cells.
A claim that lands before the second addition still gets the bucket refused. Deleting such claims was tried, and [undone](copy_takes_a_listed_cells_bucket.md).

**Test.** `a_late_claim_of_a_killed_addition_spoils_no_cell`. `an_empty_bucket_that_is_named_twice_is_not_listed` guards what must still be refused.

**Cost.** One more listing for each addition. An earlier release still refuses such a bucket.
