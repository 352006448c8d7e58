# After a squash, a writer's git-lfs was told that files were missing

**Found by.** A test of this round's fixes.

**How it showed.** The owner of a public repository could not check out her own earlier commit.

**Cause.** git-lfs asks without its token first, and shows it only after a 401. [Files that a squash has dropped](squash_leaves_force_pushed_commits_public.md) got a 404 each.

**Fix.** git-lfs gets a 401 if it wants a file that no ref of a squashed repository reaches. That includes hashes which were never there, so it reveals nothing.

**Test.** `git_lfs_is_asked_for_its_token_if_it_wants_a_dropped_file`.
