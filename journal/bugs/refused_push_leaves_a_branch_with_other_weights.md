# A refused push left a branch with another's weights

**Found by.** A test of our client, on `673b733c`.

**How it showed.** `push --branch step-2000` was refused, and that branch then gave the default branch's older weights.

**Cause.** The branch was made before anything was checked or sent.

**Fix.** It is made after the upload and the last check, just before its commit. Until then the default branch stands for it.

**Test.** `a_refused_push_makes_no_branch`.

**What is left.** The API has no request that makes a branch with a commit, so a failure between the two still leaves the branch, and the error now says so. Deleting it again was rejected: a deletion takes no condition, and another process may have pushed to the same new branch.
