# A note that quoted a pointer was served as weights

**How it showed.** The API gave the weights that the note named, or the push was refused for lacking them.

**Found by.** A review of our parser against that of git-lfs.

**Cause.** Our parser ignored extra lines.

**Fix.** That of [the opposite mistake](prune_takes_weights_whose_pointer_only_git_lfs_reads.md).

**Test.** `git_lfs_takes_the_same_texts_for_pointers` compares 400 seeded texts with `git lfs pointer --check`. Also `a_push_takes_for_pointers_only_what_git_lfs_does`.
