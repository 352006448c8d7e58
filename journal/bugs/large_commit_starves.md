# A large commit lost to small ones for ever

**How it showed.** A commit of 30,000 paths, which takes under a second alone, got a 503 after two minutes while another gateway made small
commits to its branch.

**Found by.** The review of 89b5310.

**Cause.** Each attempt built its whole tree, found that the branch had moved, and began again. Only the commits of one node took turns.

**Fix.** A commit that has lost twice and has tried for a second stores a claim to go next (`catalog/src/commit_priority.rs`). Others read that
with the branch, and wait until it is gone, or for three times the lost attempt and a second, and never over 20 s. It goes
with its commit, or whoever has waited in vain breaks it.

**Test.** `a_slow_commit_lands_although_another_node_keeps_making_quick_ones`.

**Cost.** A new table, and one more key in a commit's first read. Small commits wait for one attempt of the large one, or up to 20 s if its
node dies. Nodes of earlier releases ignore the claim.
