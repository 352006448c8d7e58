# The legacy hub stayed released after its files were given up

**How it showed.** `migrate verify` had passed, and the legacy hub was still on. A pack was lost, and a restore gave its file up. `migrate status` went on saying that the hub could be turned off, although it had the only copy.

**Found by.** A tester of the operator's tools.

**Cause.** Only [a loss of metadata](accepted_loss_keeps_the_verdict.md) withdrew the verdict.

**Fix.** A restore or takeover that gives any file up withdraws the hub's release, and says so (`migration/src/after_loss.rs`). The next `verify` copies the files again. Nodes may still start without the hub,
since it may be gone.

**Test.** `the_legacy_hub_is_needed_again_once_a_restore_has_given_up_its_files`.

**Cost.** Gateways ask the hub about unknown names again. If it is off, such requests can fail until the nodes are started without it.
