# An interrupted move to S3 could not be repeated

**How it showed.** `restore --copy-objects-from` was killed. Every repetition was told that the store had two cells, or that the bucket had lost its claims.

**Found by.** A test of the operator's tools.

**Cause.** A count of cells is two markers, and one alone means a higher count. The move had copied only that one. The other refusal came from [a probe that was left behind](interrupted_cell_add_cannot_be_repeated.md).

**Fix.** While a bucket is being filled, the count is read from its source. It is read from the bucket once the copy is whole.

**Test.** `a_move_that_has_left_a_probe_or_half_a_count_can_be_repeated`.

**Cost.** None.
