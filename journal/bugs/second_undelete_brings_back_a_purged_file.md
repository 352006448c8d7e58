# A second undelete brought back a purged file

**Found by.** Reading the code, with a test that was expected to fail.

**How it showed.** A repository was deleted, backed up, undeleted, and a file was purged. After a restore and another undelete, that file was served. If it had been collected, the undelete was refused.

**Cause.** A restore repeated purges only in repositories that its backup had alive.

**Fix.** It puts tombstones in a deleted one too, beside the roots. An undelete leaves out every file that has one, and keeps its remains.

**Test.** `a_purge_is_repeated_in_a_repository_that_the_backup_has_as_deleted`.

**Cost.** A restore reads the roots of such a repository once more.

**What is left.** A purge in a salvaged repository is not repeated in the legacy hub's original.
