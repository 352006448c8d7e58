# `check` passed although a merge's other side was lost

**How it showed.** The record of a commit that only a merge led to was removed from the metadata. That version could not be read and the
history could not be listed, but `tessera check` exited with 0.

**Found by.** The review of 89b5310.

**Cause.** The check followed `Commit::parent`, which is only one of a merge's parents.

**Fix.** It follows `Commit::ancestors`, as every other walk of the graph does.

**Test.** `the_check_misses_no_commit_on_the_other_side_of_a_merge`.

**Cost.** None. The commits were read already.
