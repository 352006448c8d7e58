# A git push made a branch whose weights had been pruned

**Found by.** A test of git.

**How it showed.** After `git checkout -b fix OLDER` and a commit, the push exited with 0, although a prune had taken that commit's weights before or during it. The branch could not be checked out.

**Cause.** git-lfs sends no file that the remote's history has, and a new ref was checked only for the files that it gained.

**Fix.** A new branch must have no pruned file, in the transaction that makes it. The refusal names `git lfs push --all`. Whoever lacks the file can delete it in a commit, or make the branch by the API.

**What failed.** At first a branch at an existing commit was let through, so one that was published before its first commit was never checked (`new_branch_pushed_in_two_steps_lacks_pruned_weights`).

**Test.** `a_new_branch_is_not_pushed_without_the_weights_that_it_starts_from`.

**Cost.** In a repository that has been pruned, such a push reads its whole tree.
