# One stale description let `verify` pass a wrong default branch

**How it showed.** Version 0.1 had switched a repository whose default is `master`. The legacy hub described it by an old commit, at which `main` stands. `verify` said that the hub could be turned off, while `HEAD` still meant `main`.

**Found by.** A tester of the fix for [a git that always fails](verify_needs_git_after_upgrade.md), which caused it. No release had it.

**Cause.** Git was not asked if only `main` stood at the described commit. Its failure was also ignored if no branch stood there.

**Fix.** Git is spared only if `main` is the only branch, and stands at that commit. Otherwise `verify` reports `default-branch` if git fails, or if git and the description disagree.
On a hub whose git is absent or closed, [the description is still the only witness](upgrade_keeps_wrong_default_branch.md).

**Test.** `a_stale_description_does_not_let_verify_pass_a_wrong_default_branch` in `lab/scenarios/tests/migration/first_release.rs`.

**Cost.** One request to git for each repository that 0.1 switched and that has a second branch. If git always fails, each of those takes about half a minute of retries, and needs a waiver.
