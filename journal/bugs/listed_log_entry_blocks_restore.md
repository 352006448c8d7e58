# A name that is listed but gone stopped every restore

**How it showed.** Torture failed at seed 36151370. Ceph listed an entry of the deletion log that had been deleted, and answered a GET for
it with a 404. Every collection, restore and takeover then failed. The restore had claimed the cells by then, so neither store could start.

**Found by.** The review of 89b5310.

**Cause.** A 404 was believed only if a listing agreed, and this listing never would. Nothing in the cells told such a ghost from an entry
that is falsely denied.

**Fix.** A merged entry now names the entries that it replaces, and a reader goes on without an entry only if it has read one that names it.
A node that withdraws an entry merges it too. A collection passes over an entry that it cannot find, and clears an explained ghost with a
PUT and a DELETE. A restore reads the log once before it claims anything. The same ghost could be a proof of a listing, an expired entry of
either log, or the claim of an earlier epoch, and none of those stops a restore now. A ghost that an earlier release left has no
explanation, and docs/operate/backup.md gives the way out. That part is open, and `known-issues/stuck/earlier_ghost_blocks_restore.py` shows it.

**Test.** `names_that_are_listed_after_their_deletion_stop_no_restore_and_no_collection` and
`an_entry_that_nothing_explains_stops_a_restore_before_it_takes_the_cells`.

**Cost.** A restore reads the log twice, and lists it four times. This was not timed. Merged entries have one more line for each entry, in a
form that earlier releases read.
