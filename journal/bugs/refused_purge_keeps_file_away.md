# A purge that was refused kept a commit's file from coming back

**How it showed.** A commit carried a purged file and the twin of an object. A purge of both raced it, and got a 409. The commit was acknowledged without
its purged file.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The purge deleted the file's [note](refused_commit_undoes_purge.md) before the last step that could refuse it.

**Fix.** It deletes notes after that step. Those of small objects still go first, since their commits bring them back as twins.

**Test.** `a_purge_that_is_refused_keeps_no_file_from_coming_back`.

**Cost.** Before the switch, a purge of both kinds of file makes one more scan.
