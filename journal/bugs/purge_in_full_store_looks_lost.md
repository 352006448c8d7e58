# A restore called a file lost that was purged to make room

**How it showed.** A bucket was full, and a purge and a collection freed it. A restore of the last backup was then refused with exit 6.

**Found by.** A test of the operator's tools.

**Cause.** A collection logs purges before it sweeps. The full bucket took no entry, and only a later run that swept something tried again.

**Fix.** The same run tries again once it has swept.

**Test.** `a_purge_that_made_room_in_a_full_cell_is_known_to_a_restore`.

**Cost.** Such a run reads the tombstones twice.
