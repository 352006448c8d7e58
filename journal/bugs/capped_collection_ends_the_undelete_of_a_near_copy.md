# A capped run ended the undelete of a near copy

**Found by.** A test of this round's fixes.

**How it showed.** A deleted file shared 95% of its bytes with a living one. The run freed nothing and said HELD BACK, and the undelete was refused.

**Cause.** [The first fix](capped_collection_ends_the_undelete.md) kept a removal's records only for packs that were a tenth dead. A sweep also takes others, up to 4 GiB of them in each run.

**Fix.** A run judges those by an allowance of the same size.

**Test.** `a_capped_run_keeps_the_way_back_to_a_near_copy`.

**What is left.** Beyond that allowance, the records still go after their grace. Otherwise a large store could keep a deleted repository's inline files for months.
