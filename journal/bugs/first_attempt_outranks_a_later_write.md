# A deletion's first attempt outranks a later write

**Found by** the places' random schedules, at seed 345, before any node used them.

**It showed** as a read that went back behind an acknowledged write.

**The cause.** A write that meets a new list or floor tries again, and chose its version afresh. The first attempt could have left a greater version at a place that the second did not hear. If the second found nothing to delete, it wrote nothing at all.
The next write then got a lower version than that leftover.

**The fix.** A later attempt always writes, and with a greater version than the earlier ones (`BUG_ATTEMPTS_FORGET_EACH_OTHER` in `models/disk_tombstones.pml`).

**Test:** `a_deletions_first_attempt_cannot_hide_a_later_write`.
