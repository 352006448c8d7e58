# A later page named another commit

**How it showed.** After a commit between two pages of a tree, the second gave the new head as `lastCommit` of the old
files.

**Found by.** The review of 89b5310.

**Cause.** `lastCommit` was read from the branch, after the files and apart from them.

**Fix.** The commit is found first, from the cursor if there is one, and the files are listed at its id. `paths-info`
does the same.

**Test.** `pages_show_the_commit_that_the_first_one_did` now also asks with `expand`.

**Cost.** None.
