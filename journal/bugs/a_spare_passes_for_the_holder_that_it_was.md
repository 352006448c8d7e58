# A spare passed for the holder that it once was

**Found by.** `models/disk_return.pml`, with no bug planted, before any release had own disks.

**How it showed.** A volume had left a disk, and was being moved back to it. The store was restored from a backup that was older than both moves, while that disk was away.
When it returned, it took itself for a complete holder, and said "not found" of objects that it had yet to copy.

**Cause.** A disk doubted a record only if its own copy had an order to erase. Becoming a spare had replaced that copy.

**Fix.** A disk believes no stay that began before its own copy of the record, unless that copy has the same stay. It puts itself on the record as incomplete instead.

**Test.** `a_spare_does_not_pass_for_the_holder_that_it_once_was`, and `BUG_ONLY_LAST_ERASURE_COUNTS` in the model.
