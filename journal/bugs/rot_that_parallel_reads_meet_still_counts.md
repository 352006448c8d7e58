# Rot that parallel reads met still counted

**How it showed.** 24 rotten packs of one disk were read at once. The disk answered "damaged" 19 times, 11 packs were replaced, and no volume was short.

**Found by.** A test of the fixes to own disks, with real processes.

**Cause.** A node has one disk mend four objects at once, and forgot any further ones.

**Fix.** Those are [raised as doubts](missing_copy_that_reads_meet_still_counts.md), which a worker mends.

**Test.** `every_damaged_copy_that_reads_meet_at_once_is_mended_or_left_in_doubt` in `crates/volumes/tests/volumes/bucket.rs`.

**Cost.** With over 16 objects of one copy in doubt, the worker reads all of that copy.
