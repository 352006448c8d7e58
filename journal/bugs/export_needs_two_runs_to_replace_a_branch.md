# Replacing `run/1` by `run` took two exports

**Found by.** A test of exports, with real processes.

**How it showed.** The first export deleted `run/1` and failed, and the second made `run`.

**Cause.** Git refuses to make a ref in the push that deletes another in its way.

**Fix.** Such deletions go first, in a push of their own.

**Test.** `one_export_replaces_a_branch_by_one_that_git_could_not_hold_beside_it`.
