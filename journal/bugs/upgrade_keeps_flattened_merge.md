# A history that version 0.1 has flattened stays so (open)

**How it showed.** Version 0.1 copied a repository with a merge, and this release switched it. The history of a commit from before the merge then listed commits that were not its ancestors. Its files were right, and `verify` passed.

**Found by.** A tester of the operator's tools.

**Cause.** That version stored a ref's list of commits as one chain. An import skips what is stored, and `verify` listed only the histories of refs, which were that same chain.

**Fix.** For a repository that 0.1 copied, `verify` works out every commit's history from the hub alone, and reports `history-differs` if one is not ours (`migration/src/import/linearized_merges.rs`).

**What remains.** The lists stay wrong, and the obstacle needs a waiver. A correction was tried and undone, since [false lists made it shorten a true history](verify_shortens_a_true_history.md).
A commit that no imported ref reaches is not examined.

**Test.** `verify_reports_a_history_that_version_0_1_stored_as_one_chain` in `lab/scenarios/tests/migration/first_release.rs`. The script `upgrade_keeps_flattened_merge` shows the wrong list.
It needs a binary of that version, and is expected to fail.

**Cost.** Each `verify` asks the hub about once more for each commit of a repository that 0.1 copied.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
