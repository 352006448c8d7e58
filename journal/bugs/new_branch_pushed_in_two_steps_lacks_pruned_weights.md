# A branch that was pushed before its first commit lacked its pruned weights

**Found by.** A test of [the fix for a new branch](git_push_of_a_new_branch_lacks_pruned_weights.md), whose page has the cause, the fix and the test.
