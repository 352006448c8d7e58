# A restore offered an undelete that was then refused

**Found by.** A test of the operator's tools.

**How it showed.** Old weights were pruned and collected, and their repository was then deleted. A restore deleted it again and offered `undelete`, which failed on those weights.

**Cause.** The restore purged swept files only after it had repeated the deletion, when no tombstone can be written. And its offer did not look at what was swept.

**Fix.** The swept files that a prune took get their tombstones first. If any other file is swept, or every purged one, the restore says that this cannot be undeleted.

**Test.** `a_restore_offers_an_undelete_only_if_what_was_collected_does_not_stop_it`.

**Cost.** None.
