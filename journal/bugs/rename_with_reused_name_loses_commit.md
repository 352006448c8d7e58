# A rename lost a commit if one of its names was used twice

**How it showed.** A gateway acknowledged a commit, and its branch was deleted. The repository was then renamed, and either its old name was
used again, or its new name had been another's. The commit read by its id until the switch and never after it, and `verify` passed.

**Found by.** The review of 89b5310.

**Cause.** The commits were handed over only by following the old name's redirect, and only if the new name's record was free or right.

**Fix.** The new name's job finds its old copies by the hub's `_id`, and takes their commits before it imports. `verify` does so once more,
for a commit that was recorded under the old name after the switch, and fails if the hub no longer has one.

**Test.** `a_commit_survives_a_rename_although_one_of_its_names_is_used_twice` and
`verify_imports_a_commit_that_the_old_name_acknowledged_after_the_switch`.

**Cost.** `verify` makes one more scan of the metadata for each repository. This was not measured.
