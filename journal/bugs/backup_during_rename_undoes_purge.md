# A restore undid a purge from before its backup, if a new name was first used during the backup

**How it showed.** Forty repositories had a file purged before their switch, and were renamed on the legacy hub. Their new names were first used while a backup ran. After its restore two of the files were served again, and `verify` passed.

**Found by.** A tester of the operator's tools.

**Cause.** A new name's incarnation gets the tombstone, and is then listed as a holder of the purge, in another partition. The backup had the list and nothing of the incarnation, and a holder without the tombstone was taken for one to which the file had been uploaded again.
A backup could also have the incarnation and not its entry. An upload there then did not end the purge, and the next rename took the file away.

**Fix.** A holder ends a purge only if it has a `Purges` record, which is written with every tombstone and every inherited ending (`migration/src/purge_index.rs`). A backup copies the lists after the repositories.

An heir is given 100 purges in each transaction, and a backup could copy it between two of those. So a new heir has an `Inheriting` record until the last, and ends no purge while that stands.

**Test.** `a_purge_stands_although_the_backup_has_missed_the_new_name`, `a_purge_stands_although_the_backup_has_only_some_of_the_new_names_tombstones` and `an_upload_ends_a_purge_under_a_name_that_came_during_the_backup` in `lab/scenarios/tests/migration/renames_in_backups.rs`.

**Cost.** A backup makes one more scan of each partition, and a new name reads one more key for each holder of a purge. Not measured.
