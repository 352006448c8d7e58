# One stale description lets `verify` pass a wrong default branch (open)

**How it showed.** Version 0.1 had switched a repository whose default is `master`. The legacy hub described it by an old commit, at which `main` stands. `verify` said that the hub could be turned off, while `HEAD` still meant `main`.
Nothing is stored, and the next `verify` corrects it if the hub is still on.

**Found by.** A tester of the fix for [a git that always fails](verify_needs_git_after_upgrade.md), which caused it. Before these corrections, no such default was ever put right.

**Cause.** Git is not asked if only `main` stands at the described commit. Its failure is also ignored if no branch stands there.

**Fix.** None has been tried. Either shortcut could be taken only if `main` is the only branch. Until then, run `verify` twice after an upgrade from 0.1.

**Test.** `lab/scenarios/known-issues/wrong/verify_skips_git_on_a_stale_description.py`, which is expected to fail.

**Cost.** None.
