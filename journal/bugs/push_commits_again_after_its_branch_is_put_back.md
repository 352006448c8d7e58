# A push committed again after its branch was put back

**Found by.** A test of our client, on `673b733c`.

**How it showed.** A commit's reply was lost, and somebody put the branch back at its parent. The retry undid that rollback.

**Cause.** The client looked for its commit in the branch's history, which a rollback erases.

**Fix.** No client can tell that from a commit that never arrived, and failing in doubt would fail every push that meets a 503. So all attempts of a push carry one random `x-tessera-push`, from which the gateway derives the proposal's id. The catalog already makes each proposal once, and answers a repeat with its commit.

**Test.** `a_commit_whose_answer_was_lost_is_not_made_again_on_a_branch_that_was_put_back`, which also pushes the same file again on purpose.

**What is left.** Before the switch the legacy hub makes the commit, and keeps no such record. Nor does a gateway of 0.4 read the header.
