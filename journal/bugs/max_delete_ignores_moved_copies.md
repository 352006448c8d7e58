# A collection deleted moved copies beyond its cap

**How it showed.** After `cell copies 1`, a run with `--max-delete 2MB` deleted 10 MB.

**Found by.** A test of the operator's tools.

**Cause.** The cap was not charged for a replaced object, since a compaction has been charged already. A copy that was moved or dropped never had been.

**Fix.** A replaced object is charged, unless its pack's record names a smaller one. So a compaction still counts only by what it frees, and a moved copy escapes if its pack is compacted during the grace.

**Test.** `it_also_counts_a_copy_that_is_no_longer_wanted`.

**Cost.** A drained cell can take several runs to empty. An object whose pack was compacted and then swept is charged twice.
