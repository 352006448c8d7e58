# After a squash, a writer's git-lfs was told that files were missing

**Found by.** A test of this round's fixes.

**How it showed.** The owner of a public repository could not check out her own earlier commit.

**Cause.** git-lfs asks without its token first, and shows it only after a 401. [Files that a squash has dropped](squash_leaves_force_pushed_commits_public.md) got a 404 each.

**What failed.** A 401 for the batch [locked strangers out](one_dropped_file_locks_an_anonymous_clone_out.md). A 404 that named the setting `lfs.access` was still a false absence.

**Fix.** The batch offers such a file at a URL that itself answers 401, whether or not the file exists (`gateway/src/lfs/dropped.rs`). git-lfs remembers that for this URL alone.
The file is served there with no redirect, after which git-lfs would ask for a password for the other gateway.

**Test.** `git_lfs_gets_a_dropped_file_for_a_writer_and_locks_no_stranger_out`, with real git-lfs. It replaces a test of the 404's words.

**Cost.** A stranger who asks for a dropped file is asked for a password, and fails without one.
