# A branch that was deleted through version 0.1 blocked the switch

**How it showed.** Under version 0.1 a repository was copied with `--no-switch`, and a user deleted a branch through a gateway. After the upgrade it was blocked as `went-backwards`.

**Found by.** A tester of the operator's tools.

**Cause.** That version kept no record of a deletion, so the ref that it had imported still counted as owed.

**Fix.** Until this release has written any of a copy's refs, those that 0.1 imported are doubted [as after a restore](restore_forgets_remade_branch.md), which forgets deletions in the same way (`migration/src/backwards.rs`).
The hub must show by a refusal that the ref is really gone, and must still have its commit. `verify` names it. The default branch is never excused, nor [a tag that is still listed](upgrade_takes_a_stale_tag.md), nor a ref that this release has acknowledged a write to.
A deletion that a gateway of 0.1 forwards after this release has written the copy's refs still needs a waiver, since it looks exactly like a direct one.

**Test.** `a_branch_that_was_deleted_through_version_0_1_does_not_block_the_switch` in `lab/scenarios/tests/migration/first_release.rs`. The script `upgrade_blames_forwarded_deletion` shows a tag that was moved back.
It needs a binary of version 0.1, and is expected to fail.

**Cost.** In such a copy, a side branch or tag that was deleted on the hub directly is only named by `verify`, and no longer blocks the switch.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
