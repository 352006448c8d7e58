# `lfs-files` named a path that no version had

**How it showed.** The weights on `main` were listed under a path of a deleted branch, whose name had been used again,
and a purge by path destroyed them.

**Found by.** The review of 89b5310.

**Cause.** The index of paths was believed if a ref of the same name was high enough. And in a large tree the search
gave up before it had seen the files that were in use.

**Fix.** The head of every branch is searched whole, the default branch first. An entry of the index is believed only if
a ref reaches its commit, and that commit has the file at that path.

**Test.** `a_branch_that_is_made_again_does_not_inherit_the_old_ones_paths` and
`a_file_that_is_in_use_is_listed_where_it_is_however_large_the_tree`.

**Cost.** A page reads the tree of each branch's head, about one record for 30 files. If one of its files lies only in
old versions, it also scans the repository's commits, so its cost grows with the history again, though it reads no old
trees. It was not measured.
