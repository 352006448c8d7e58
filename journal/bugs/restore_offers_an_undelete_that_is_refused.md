# A restore offers an undelete that is refused

**Found by.** A test of collection and cells, on real processes.

**How it showed.** A backup from before a switch was restored. The restore repeated a deletion and a purge, and said that `undelete` could bring them back. Both were refused.

**Cause.** The message was fixed, but only a switched repository that is no bucket can be undeleted.

**Fix.** The restore asks the catalog which removals can be undone, names the others, and points to `--bring-back`.

**Test.** `a_restore_offers_no_undelete_for_a_repository_that_had_not_switched`.

**What remains.** Such a removal still cannot be undeleted.
