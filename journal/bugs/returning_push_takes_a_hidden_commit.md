# A push that put a deleted file back took a hidden commit for its own

**How it showed.** A stale replica of the legacy hub hid a commit with the push's title, and the deletion of a large file. The push of that file got one 503, said "Up to date", and left it deleted.

**Found by.** A tester of [the fix before](idle_push_takes_anothers_commit.md). It came from the fix for [a push that was committed twice](push_of_returned_file_commits_twice.md), and no release had it.

**Cause.** The stale parent had all of the push's files, so its commit was known by the title alone.

**Fix.** If such a parent may be stale, a commit that matches leaves the push in doubt. It neither succeeds nor commits again.

**Test.** `nor_does_one_that_puts_a_deleted_file_back` in `lab/scenarios/tests/migration/pushing.rs`.

**Cost.** Before the switch, a push that only brings purged files back exits with 8 if its answer is lost, although its commit was made.
