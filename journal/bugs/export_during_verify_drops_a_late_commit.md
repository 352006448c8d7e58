# An export took a late commit off the hub while `verify` imported it

**Found by.** A test of exports, with real processes.

**How it showed.** The commit then had no ref on either side, `verify` released the hub, and a prune took its weights.

**Cause.** An export moves a ref from any commit whose id resolves here. Since `verify` fetches git's objects before it makes the branch, a late commit resolves for a while without one.

**Fix.** After it has resolved the ids, the export asks which commits are still marked as late, and moves no ref from one of those without `--force`.

**Test.** `an_export_leaves_a_late_commit_that_verify_has_not_yet_given_a_branch`.

**Cost.** One more request. A late commit that gets no branch because of a squash needs `--force`.
