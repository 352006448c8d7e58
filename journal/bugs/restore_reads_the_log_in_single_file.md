# A restore read the file log one entry at a time

**How it showed.** With 500 files that had been purged and uploaded again, a restore fetched each entry with no other request in flight, and did so twice. The store is down meanwhile.

**Found by.** A script that counted the requests to a slow cell.

**Cause.** A loop awaited each entry, in each cell that had a copy.

**Fix.** It reads 32 entries at once, and only one sound copy of each. It still reads the entries from before its backup, since only clocks could tell those apart.

**Test.** `a_restore_reads_many_entries_at_once` in `lab/scenarios/tests/ownership/removals.rs`.
