# A late branch started at a commit that had been pruned or squashed

**Found by.** A test of this round's fixes.

**How it showed.** `push --branch NEW` exited with 0, but `main` had moved and been pruned during the upload, so the branch had a pruned file. After a squash, it made the dropped commits public again (`push_to_a_new_branch_undoes_a_squash`).

**Cause.** [The fix that makes the branch last](refused_push_leaves_a_branch_with_other_weights.md) still read its starting point first.

**Fix.** The starting point is read just before the branch is made, and the deletions are chosen there.

**Test.** `a_new_branch_starts_where_the_default_one_stands_after_the_upload`.
