# A copy from before an upgrade was salvaged with the wrong default branch

**How it showed.** 89b5310 copied a repository whose default was `master`, with `--no-switch`. The store was upgraded, and `verify` passed. After a salvage, `HEAD` gave the older files of `main`.

**Found by.** A tester of upgrades.

**Cause.** [The default branch is stored](rescue_forgets_default_branch.md) by the worker that makes a copy. One that already waited got no job after the upgrade, and `verify` stored nothing for it.

**Fix.** [`verify` now stores it](rehearsal_misses_blocks.md) for a copy that has no such record and has that branch, [if git names it](rehearsal_stores_a_stale_default.md). Otherwise, a copy that is salvaged still gets `main`, which is part of
[`upgrade_keeps_wrong_default_branch`](upgrade_keeps_wrong_default_branch.md).

**Test.** `a_default_branch_that_an_earlier_release_did_not_store_outlasts_a_salvage`.

**Cost.** One more request to the hub for each copy that waits, or a few more if it has several refs.
