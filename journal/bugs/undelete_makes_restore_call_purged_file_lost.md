# After an undelete, a restore called a purged file lost

**How it showed.** A file was pruned and collected, and its repository then deleted and undeleted. A restore before the next collection was refused with exit 6.

**Found by.** A test of the operator's tools.

**Cause.** A purge explains a missing file only if the undeleted repository has lost it too. The undelete was logged at once, but the purges that it inherited only by the next collection.

**Fix.** An undelete logs those purges first.

**Test.** `a_restore_asks_nothing_about_a_file_that_stayed_purged_in_an_undelete`.

**Cost.** About 60 bytes of log for each purged file of an undeleted repository.
