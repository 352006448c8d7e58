# The true hub at a new address was taken for a copy

**Found by.** A test of our own fixes, with real processes.

**How it showed.** A node refused all clients if the hub served five requests a second, or had collected a deleted branch's commits.

**Cause.** [The check for a copy](copy_of_the_hub_passes_for_it.md) needed 32 answers in three seconds, and asked about commits that the hub was free to drop.

**Fix.** It asks about eight, and none of a ref that was deleted or forced. Only a denial counts against the hub.

**Test.** `a_hub_that_is_slow_or_has_collected_a_deleted_branch_is_still_the_same_hub`.
