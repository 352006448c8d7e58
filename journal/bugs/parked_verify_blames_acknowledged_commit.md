# `verify` before the switch failed for a commit that the switch would import

**How it showed.** After `start --no-switch`, a user committed to a branch through a gateway, read that commit by its id, and deleted the branch. `verify` failed with `pinned-commit`, although nothing would have been lost.

**Found by.** A tester of the operator's tools.

**Cause.** For a copy that had not switched, `verify` imported only what refs reach. The switch also imports every acknowledged commit.

**Fix.** `verify` imports those too, before it looks for commits that were read by their ids (`migration/src/report/compare.rs`).

**Test.** `verify_before_the_switch_does_not_miss_a_commit_that_was_acknowledged` in `lab/scenarios/tests/migration/identity.rs`.

**Cost.** One scan for each such copy, and a read for each commit that was acknowledged since its last import.
