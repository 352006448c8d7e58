# `undelete --purged-within` said nothing of files that were gone

**Found by.** Reading the code.

**How it showed.** After a collection, it brought back what it could, or nothing, and exited with 0.

**Cause.** It listed remains, and a swept file has only a tombstone.

**Fix.** It also asks for the tombstones of that time that have no remains, names those files, and fails once the others are back. A rename now keeps the dates of tombstones, or all would seem recent.

**Test.** `purged_and_pruned_files_are_undeleted_until_the_grace_ends`.

**Cost.** One scan of the repository's tombstones.
