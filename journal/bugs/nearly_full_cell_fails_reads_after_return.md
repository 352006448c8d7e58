# A nearly full cell can fail reads after a purged inline file has come back (open)

**How it showed.** Before the switch, a commit carried a purged inline file of 10 kB. The bucket had room for the log's entry, but not for the pack. The legacy hub made the commit, its client got a 503,
and the listing and that file answered 507 until there was room. Nothing is lost.

**Found by.** A tester of the fixes.

**Cause.** [The entry is written before the commit is sent](full_cell_fails_reads_after_return.md), but the pack only afterwards, and each reader then tries to write it.

**Fix.** None has been tried. The chunks would have to be stored and pinned first too.

**Test.** `lab/scenarios/known-issues/stuck/nearly_full_cell_fails_reads_after_return.py`, which is expected to fail.

**Cost.** None.
