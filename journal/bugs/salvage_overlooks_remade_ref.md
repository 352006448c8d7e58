# A salvage dropped a branch that had been made again under a new name

**How it showed.** A branch was deleted, its repository was renamed on the legacy hub, the branch was made again, and the hub lost the repository. A salvage of the old name said that nothing was lacking.

**Found by.** A tester of the fixes.

**Cause.** [In counting the other names' refs](salvage_overlooks_new_name.md), a deletion in the salvaged copy was taken for the later write.

**Fix.** It no longer excuses a ref that another name has.

**Test.** `nor_is_one_that_lacks_a_branch_which_was_made_again_under_its_new_name`.

**Cost.** If the deletion was in fact the later write, the salvage needs `--accept-loss` although nothing is lost.
