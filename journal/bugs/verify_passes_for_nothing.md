# `wait` and `verify` passed for a name that selected nothing

**How it showed.** With `--account Lab` for `lab`, or a dataset named as a model, `start`, `wait` and `verify` all exited 0. The
last said that these repositories no longer needed the legacy hub.

**Found by.** The review of 89b5310.

**Cause.** No work was left, and no problem was found, in an empty set.

**Fix.** Each name in a selection must stand for a repository that the hub lists or the catalog knows
(`migration/src/report/unmatched.rs`). Otherwise `wait` and `verify` fail and name it, whatever else is selected. `start` still
takes any name, since it must work while the hub is down.

**Test.** `neither_wait_nor_verify_passes_for_a_name_that_selects_nothing`.

**Cost.** The last poll of `wait --account` scans up to two prefixes in each partition; not measured. A field at the end of a
round's record.
