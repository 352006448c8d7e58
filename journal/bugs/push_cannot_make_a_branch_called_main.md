# `tessera push --branch main` failed where the default branch was another

**Found by.** A test of our client.

**Cause.** A missing `main` was taken for an empty repository.

**Fix.** It is made from the default branch, like any other, unless it is the default.

**Test.** `a_push_makes_a_branch_called_main_beside_another_default`, which failed before the fix.

**Cost.** One more request if that branch is missing.
