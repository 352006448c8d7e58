# `verify` passed although a shadowed repository had never been copied

**How it showed.** The new repository of `migrate recover` was deleted before a worker had filled it. Both that command and every later `verify` passed.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A new repository that was gone was taken for one that its owner had seen whole, and had chosen to delete.

**Fix.** The record of a recovery says whether a round has found the copy whole. Until then, its deletion makes the repository `shadowed` again.

**Test.** `a_new_repository_that_is_deleted_before_it_is_filled_is_no_recovery`.

**Cost.** A new last field in that record. A copy that was made and deleted under an earlier release must be waived or recovered once more.
