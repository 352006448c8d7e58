# A purge overlooked an inline twin in a part of the tree that two branches share

**How it showed.** `main` had the same bytes inline and as a large file, and a side branch had them only inline, among 900 other
files. A purge of the object [ought to be refused](purge_of_old_object_takes_live_file.md), but it succeeded, and the side branch lost its file.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** `Catalog::find_only_inline` skipped the parts of a tree that it had seen on an earlier branch, even if it found a twin there.

**Fix.** It forgets what it has seen after a branch that had a twin.

**Test.** `a_purge_finds_an_inline_twin_in_a_part_of_the_tree_that_branches_share`.

**Cost.** Such a purge may read a tree twice.
