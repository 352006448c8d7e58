# One stale list of refs made `verify` add a branch

**How it showed.** During `verify`, the hub once listed a repository's refs as they had been a commit earlier. That ancestor of `main` got a
`legacy-` branch for good, and the operator was told of a late write.

**Found by.** The review of 89b5310.

**Cause.** Any ref that was not as the switch saw it was taken to have been written since.

**Fix.** Before `verify` reports a ref as moved, made or deleted, it asks for that ref by another route. If the two disagree, the repository is
checked again, and fails with `denied` if that lasts. A ref that has really moved back gets a note and no branch, since we have its commits.

**Test.** `a_stale_list_of_refs_makes_verify_add_no_branch` and `a_branch_that_is_moved_back_after_the_switch_needs_no_branch_of_its_own`.

**Cost.** One request to the hub for each ref that has changed since the switch. This was not measured.
