# After a squash, a writer's git-lfs was told that files were missing

**Found by.** A test of this round's fixes.

**How it showed.** The owner of a public repository could not check out her own earlier commit.

**Cause.** git-lfs asks without its token first, and shows it only after a 401. [Files that a squash has dropped](squash_leaves_force_pushed_commits_public.md) got a 404 each.

**Still open.** We gave git-lfs a 401 for such a file, which [locked strangers out](one_dropped_file_locks_an_anonymous_clone_out.md), and undid that. The 404 now names the remedy, `git config lfs.access basic`.
The next thing to try is a download URL that itself answers 401, since git-lfs remembers that for another address.
