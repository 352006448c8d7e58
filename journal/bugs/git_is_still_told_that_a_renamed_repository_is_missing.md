# Git was told that a repository was missing, if it was renamed while its refs were read

**Found by.** A test of git.

**Cause.** `info/refs` looked for a new name only if its admission was refused, and the refs are read after that.

**Fix.** A refusal of either step is redirected, if the name leads elsewhere.

**Test.** `a_rename_between_the_admission_and_the_refs_redirects_git`.

**Cost.** None.
