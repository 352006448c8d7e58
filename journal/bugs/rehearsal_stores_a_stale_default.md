# One stale description during `verify` replaced a copy's default branch

**How it showed.** A copy waited for its switch, and a branch stood at an earlier commit of `main`. The hub gave a stale description during one `verify`. After a salvage, `HEAD` gave that branch's older files.

**Found by.** A tester of the fix for [`upgraded_salvage_forgets_default_branch`](upgraded_salvage_forgets_default_branch.md), which caused it.

**Cause.** That fix stored what it inferred for any copy without a record, and a copy whose default is `main` has none.

**Fix.** It stores only a default that git names too (`migration/src/import/ref_defaults.rs`). A tester of that showed that a failing git then passed in silence.
So a refusal is asked again, and an error fails the run.

**Test.** `a_stale_description_does_not_change_a_copys_default_branch`, and for a false refusal `a_default_branch_that_an_earlier_release_did_not_store_outlasts_a_salvage`.

**Cost.** On a hub without git, a copy that an earlier release left waiting is salvaged with `main` as its default, as it was before that fix. On any hub, such a copy does not learn what a name means that is both a branch and a tag.
If git fails for good, `verify` does not pass for it until it has switched.
