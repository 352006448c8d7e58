# One dropped file locked an anonymous clone out

**Found by.** A test of this round's fixes.

**How it showed.** After `git lfs fetch --all` in a clone from before a squash, every checkout of the public `main` asked for a password.

**Cause.** [A fix for writers](squash_tells_a_writers_git_lfs_that_files_are_missing.md) gave that batch a 401, and git-lfs remembers a 401 for good.

**Fix.** That fix is undone. Each such object gets a 404, whose message tells a writer how to send her token.

**Test.** `git_lfs_is_told_how_a_writer_gets_a_dropped_file_and_never_asked_for_a_password`.
