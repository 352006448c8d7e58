# A backup that overlapped `org remove` lost the member's reading role too

**How it showed.** The operator had made Bob a reader, and removed him during a backup. After its restore he wrote, as the legacy hub let him.

**Found by.** A tester of the operator's tools.

**Cause.** Removals were copied early and accounts late. So the backup had neither the removal nor the role that it replaced.

**Fix.** Removals are copied after the accounts. That alone would lose both in an `org add`, so a removal is no longer erased: a role in the account counts instead
while it lasts. Adding a local user of the same name therefore no longer lets the hub's user back in, either.

**Test.** `a_reader_who_is_removed_during_a_backup_does_not_write_after_its_restore`.

**Cost.** One more pass of a backup, over a small table.
