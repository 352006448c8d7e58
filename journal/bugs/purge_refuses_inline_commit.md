# A purge made an inline commit fail with a 400

**How it showed.** Commits of small inline files raced purges of one of those files. Eight of 40 were told that the file "has not been uploaded",
although they carried its bytes.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A commit stored its inline files first, and let go of their bytes. A root that had gone by the last step was reported as for a large file
that was never uploaded.

**Fix.** A commit keeps the bytes that it has in memory, and brings such a file back in its own transaction. If it has let go of them, being over 16
MiB, or already brings back 62 files, it gets a 503 that says to send it again. [Since then](lost_race_fills_the_quota.md) it keeps every file's manifest instead, and gets
that 503 only if the chunks have been swept too.

**Test.** `a_commit_brings_back_an_inline_file_that_is_purged_while_it_is_under_way`, and
`a_large_commit_has_all_its_files_although_one_is_purged_again_meanwhile`.

**Cost.** Up to 16 MiB, which are charged already, stay in memory until the commit ends.
