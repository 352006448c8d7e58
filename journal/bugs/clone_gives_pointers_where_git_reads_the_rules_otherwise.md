# Git read the rules otherwise than we did

**How it showed.** A clone had pointers if a rule ended in a comment, or if a folder's own `.gitattributes` turned the filter off. So it had with UTF-16, a macro or a quoted escape.

**Found by.** A test of git against the API.

**Cause.** A parser of our own read only the top file, and took lines that git drops. It also assumed that our rules came last, though `git lfs track` writes after them.

**Fix.** All files on a path's way are read as a checkout reads them. See [the design](../git-attributes.md).

**Test.** `git_agrees_whatever_the_rules_are`, `lines_that_git_lfs_has_written_after_ours_stay_in_force`.
