# A git push made a branch whose weights had been pruned

**Found by.** A test of git.

**How it showed.** After `git checkout -b fix OLDER` and a commit, the push exited with 0, although a prune had taken that commit's weights before or during it. The branch could not be checked out.

**Cause.** git-lfs sends no file that the remote's history has, and a new ref was checked only for the files that it gained.

**Fix.** A new branch at a commit that the push brings must have no pruned file, in the transaction that makes it. The refusal names `git lfs push --all`. A branch at an existing commit is still made, as by the API.

**Test.** `a_new_branch_is_not_pushed_without_the_weights_that_it_starts_from`.

**Cost.** In a repository that has been pruned, such a push reads its whole tree.
