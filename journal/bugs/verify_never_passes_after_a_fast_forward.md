# `verify` never passed after a late fast-forward

**How it showed.** After version 0.1 had switched a repository, someone pushed `dev` to `main` on the hub directly. Every `verify` failed, with nothing to waive.

**Found by.** A tester of the fixes.

**Cause.** [The correction of the default branch](upgrade_keeps_wrong_default_branch.md) matched the hub's present head against the refs as they were imported. It found `dev`, git said `main`, and that counted as a race.

**Fix.** If git says `main`, there is nothing to do. Otherwise the head is matched against the present refs, and a disagreement can be waived (`migration/src/report/first_release.rs`).

**Test.** `verify_passes_after_a_late_fast_forward_of_what_version_0_1_switched` in `lab/scenarios/tests/migration/first_release.rs`.

**Cost.** None.
