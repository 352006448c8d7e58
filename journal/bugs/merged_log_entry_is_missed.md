# A restore missed an entry of the deletion log that was being merged

**How it showed.** A restore exited with 0 and its file read. Then a DELETE of the replaced store arrived, and took the only copy.

**Found by.** The review of 89b5310.

**Cause.** The reader listed the log once, and took an entry that had gone since for one whose objects were gone. But one false 404 lets a
collection merge an entry whose DELETE is still on its way.

**Fix.** The reader lists the log again after it has read the entries, and goes on until each name that it has seen was read or is named by
a merged entry. `models/ownership.pml` now has the merge, and catches a single listing (`BUG_LIST_LOG_ONCE`).

**Test.** `an_entry_that_is_merged_while_a_restore_reads_the_log_is_not_missed`.

**Cost.** One more listing of each cell's log in a restore. It was not timed.
