# After an upgrade, a git that always failed stopped `verify`

**How it showed.** The legacy hub's git transport always answered 501. `verify` failed for every repository that version 0.1 had switched, with nothing to waive.

**Found by.** A tester of the fix for [a stale default](verify_takes_a_stale_default.md), which caused it. No release had it.

**Cause.** Git was asked about each such repository, and its error was passed on.

**Fix.** It is not asked if [`main` is the only branch](verify_skips_git_on_a_stale_description.md). Otherwise its failure is reported as `default-branch`, which can be waived.

**Test.** `a_git_that_always_fails_does_not_stop_verify_after_an_upgrade` and `a_git_that_fails_for_several_branches_leaves_a_doubt_to_waive`.

**Cost.** None.
