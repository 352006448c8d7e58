# One full cell left no store able to start

**How it showed.** The second of two cells had reached its quota. A restore claimed the first, which shut the old store out, and failed on the
second. Going back failed in the same way.

**Found by.** The review of 89b5310.

**Cause.** A takeover wrote each cell's claims in turn, and learned only then whether the next would take them.

**Fix.** Before it changes any epoch, a takeover writes each bucket's id, and stores and deletes a small object in it. If a cell is full or takes no writes,
it says which and what to do, and the old store is untouched. Also, an object that must be copied out of the way of a late DELETE now goes to
another cell if its own is full.

A takeover does not go on without that cell. Its claim there is what stops a node that reaches only that cell, and its write there proves that the deletion
log was listed whole.

**Test.** `a_cell_that_takes_no_writes_stops_a_restore_before_it_takes_any_cell` and
`an_object_that_is_about_to_be_deleted_from_a_full_cell_is_copied_to_another`.

**Cost.** Two more requests for each cell. A cell that is quite full needs a little more quota before a restore.
