# A late write on an export made `verify` change a commit of our own

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** `verify` reported a false `files-differ` for an exported commit, and the waiver then rewrote its `.gitattributes`.

**Cause:** Below a late commit, all commits are compared with the hub's. The hub lists git's `.gitattributes`, which has the rules that Tessera adds for large files.

**Fix:** A listed `.gitattributes` counts as the commit's own if it is Tessera's amendment of that very file. This also serves the commits of 0.4, which do not record where they were made.

**Test:** `the_rules_that_git_is_shown_are_no_difference_below_a_late_commit` in `lab/scenarios/tests/migration/export.rs`.
