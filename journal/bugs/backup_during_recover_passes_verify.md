# A backup made during `migrate recover` let `verify` pass without that repository

**How it showed.** After the restore of such a backup the recovered repository did not exist, and `verify` said that the legacy hub could be turned off.

**Found by.** A tester of the operator's tools.

**Cause.** The record of a recovery lies in another partition than the new repository, which the backup had copied earlier. A repository that had been whole and was missing was taken for one that its owner had deleted.

**Fix.** That is believed only if the deletion is on record, as it is for ever (`migration/src/shadowed.rs`). Otherwise the repository is `shadowed` again, and can be recovered again.

**Test.** `a_recovered_repository_that_a_backup_lacks_is_not_taken_for_deleted` in `lab/scenarios/tests/migration/shadowed.rs`.

**Cost.** `verify` makes a few more reads for each recovered repository.
