# After a takeover, a side branch lost an acknowledged commit in silence

**How it showed.** A commit to a side branch was acknowledged and copied. The operator ran `backup take-over`, and the legacy hub came back from an older disk.
The repository switched with the branch at its old commit, and `verify` said nothing. A restore did the same.

**Found by.** An attack on the fix of [`restore_forgets_remade_branch`](restore_forgets_remade_branch.md).

**Cause.** A record of an earlier epoch gave way as soon as the hub confirmed where the branch stood, since a forgotten deletion might explain that.

**Fix.** A deletion of a ref leaves its commits on the hub, and an older disk does not. So the record now gives way only if the hub still serves each such commit by its id.
Otherwise the repository waits with `went-backwards`. Where it does give way, the ref and the commit are recorded first, and `verify` names them in a note (`migration/src/restored.rs`).
A takeover still counts as a restore, since its metadata may be an old copy. `models/switch.pml` has both rules.

**Test.** `a_new_epoch_does_not_excuse_a_commit_that_the_hub_has_lost` and `the_writes_that_a_restore_forgets_do_not_block_the_switch` in `lab/scenarios/tests/migration/restores.rs`.

**Cost.** A new table, `dropped-commit`, and one request to the hub for each such commit. If the hub has pruned the commits of a branch whose deletion was forgotten, that needs a waiver.
