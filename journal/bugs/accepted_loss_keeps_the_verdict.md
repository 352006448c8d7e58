# The verdict of `verify` outlasted the loss of what it had verified

**How it showed.** After `verify` had passed, one of two etcd groups came back from disks of before the migration, and the operator followed the runbook. Repositories that the legacy hub still had
answered 404, their names could be taken, and `migrate status` said that the hub could be turned off.

**Found by.** A tester of the operator's tools.

**Cause.** The verdict lies in the first group, and speaks of records in all of them. A backup keeps those in step by the order in which it copies them. A rollback of one group does not.

**Fix.** A takeover that follows `accept-loss` in a store of several groups withdraws the verdict, and says so (`migration/src/after_loss.rs`). Gateways then ask the hub again, and the runbook has the operator start and verify once more.

**Test.** `the_legacy_hub_is_asked_again_once_a_group_has_lost_what_was_verified`.

**Cost.** If the hub is off by then, but nodes still name it, requests for unknown names fail until the operator runs `migrate detach --unverified`.
If the loss has undone a switch, that repository must [first be salvaged](accepted_loss_needs_a_hub_that_is_gone.md).
A loss that nobody accepts withdraws nothing, so [the groups now show each other's losses](unnoticed_loss_hides_repositories.md).
