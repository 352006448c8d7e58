# A ghost that an earlier release left stops a restore (open)

**How it showed.** A bucket lists an entry of the deletion log that an earlier release deleted, and answers a GET for it with a 404. A restore stops
before it takes the cells, until the operator [clears the name](../../docs/operate/backup.md#when-an-entry-of-the-deletion-log-is-missing).

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** That release left [no merged entry](listed_log_entry_blocks_restore.md) to explain the name. Every answer of the bucket is the same as for an entry that exists
and is falsely denied, which may name any object, with a DELETE still on its way. Going on would then lose a file after the restore had called it whole.

**Fix.** None. The date in the name could show that the entry is older than the backup, but no promise may rest on a clock. Copying every object out of the
way would be safe, but takes the store's whole size again in time and space, which is far worse than clearing one name.

Nothing less than that copy is safe, since the entry may name any object, and a DELETE that is on its way cannot be called back. Nor can the bucket be asked another way.
A listing gives a ghost the size and the tag that it had in life. A PUT on condition that the name is free asks the very bucket whose denial is in doubt,
and if that answers falsely again, it destroys the entry. So this stays a refusal, which loses nothing.

One more way was weighed, and not built: a backup could list the log's names, to show without a clock that an entry is older than itself. Its records may then not name the entry's objects.
But a restore also adopts objects that it finds by listing, so it could still take one that is about to be deleted. And no backup of an earlier release has such a list.

**Test.** `lab/scenarios/known-issues/stuck/earlier_ghost_blocks_restore.py`, which is expected to fail.
`an_entry_that_nothing_explains_stops_a_restore_before_it_takes_the_cells` gives the same answers for an entry that exists, and demands the refusal.

**Cost.** None.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
