# A read that a sweep overtakes finds a deleted entry

**Found by** `models/disk_tombstones.pml`, which failed with no bug planted. 3,000 random schedules had passed.

**It showed** as an entry that a read found although its deletion had been acknowledged before the read began.

**The cause.** A place that had missed the tombstone answered first. A sweep then gave it the tombstone and removed that everywhere, and the other places answered that they had nothing.

**The fix.** A read begins again if a place has a higher floor than the reader knew of, and an entry is at fewer than three of those that answered.

**Test:** `a_read_that_a_sweep_overtakes_does_not_find_what_was_deleted`.
