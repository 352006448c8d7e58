# One dropped file locked an anonymous clone out

**Found by.** A test of this round's fixes.

**How it showed.** After `git lfs fetch --all` in a clone from before a squash, every checkout of the public `main` asked for a password.

**Cause.** [A fix for writers](squash_tells_a_writers_git_lfs_that_files_are_missing.md) gave that batch a 401, and git-lfs remembers a 401 for good.

**Fix.** That fix is undone. The 401 now comes from each such object's own URL.

**Test.** `git_lfs_gets_a_dropped_file_for_a_writer_and_locks_no_stranger_out`.
