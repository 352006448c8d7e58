# A refused commit made a restore take a purged file for lost

**How it showed.** A file was backed up and purged. A commit carried it inline, and was refused at its last step. After a collection the backup could be restored only by giving that file up.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A file's return is written to the file log before its transaction, and nothing took that entry back. So the purge seemed undone, and no longer excused the missing chunks.

**Fix.** A commit whose transaction conflicts dates those tombstones anew, if they still stand (`store/src/inline_roots.rs`). The collector then logs the purge again before it sweeps. Anyone else who
is bringing the file back meets a conflict, and so logs that later still. After a commit that is broken off, the restore still asks the operator, since nothing shows that it did not land.

**Test.** `a_purge_excuses_a_file_that_only_a_refused_commit_has_carried_since`.

**Cost.** One more write for each such file, after a conflict. That was not measured.
