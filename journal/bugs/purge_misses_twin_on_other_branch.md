# A purge overlooks an inline twin in a part of the tree that two branches share (open)

**How it showed.** `main` had the same bytes inline and as a large file, and a side branch had them only inline, among 900 other
files. A purge of the object [ought to be refused](purge_of_old_object_takes_live_file.md), but it succeeded, and the side branch lost its file.

**Cause.** `Catalog::find_only_inline` skips the parts of a tree that it has seen on an earlier branch, even if it found a twin there.

**Fix.** None yet. Clearing `seen` after a branch that had a twin should be enough, but has not been tried.

**Test.** `known-issues/lost/purge_misses_twin_on_other_branch.py` is expected to fail.

**Cost.** None.
