# A history that version 0.1 had flattened passed `verify`

**How it showed.** Version 0.1 copied a repository with a merge, and this release switched it. The history of a commit from before the merge then listed commits that were not its ancestors. Its files were right.

**Found by.** A tester of the operator's tools.

**Cause.** That version stored a ref's list of commits as one chain. An import skips what is stored, and `verify` listed only the histories of refs, which were that same chain.

**Fix.** For a repository that 0.1 copied, `verify` works out every commit's history from the hub alone, and corrects those that differ (`migration/src/import/flattened.rs`).
If a commit would gain ancestors, it changes nothing and reports `history-differs`, since later commits have been built on the old count.

**What remains.** The switch does not correct it, so run `verify` after the upgrade and before the switch. Otherwise those lists are wrong until it runs. A correction takes one transaction for every 250 commits,
and a list of commits that is read meanwhile can lack some. A commit that no imported ref reaches is not corrected.

**Test.** `verify_corrects_a_history_that_version_0_1_stored_as_one_chain` in `lab/scenarios/tests/migration/first_release.rs`.

**Cost.** Each `verify` asks the hub about once more for each commit of a repository that 0.1 copied.
