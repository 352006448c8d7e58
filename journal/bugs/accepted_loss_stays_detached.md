# A store stayed detached although an accepted loss had undone its switches

**How it showed.** The nodes had been restarted without `--legacy`. One of two etcd groups then went back to before the switches, and the operator accepted the loss.
The nodes started, and `migrate detach --unverified` succeeded. Every read of that group's repositories got a 500.

**Found by.** A tester of the operator's tools.

**Cause.** The takeover [withdrew the verdict](accepted_loss_keeps_the_verdict.md), but not the record that nodes had gone without the hub. So `detach` had nothing to check.

**Fix.** It withdraws both (`migration/src/after_loss.rs`). `detach` then names what has not switched, which [can be salvaged](accepted_loss_needs_a_hub_that_is_gone.md).

**Test.** `a_store_whose_switches_were_lost_can_leave_a_hub_that_is_gone` in `lab/scenarios/tests/engines/rollback.rs`.

**Cost.** After any accepted loss in a store of several groups that once had a hub, nodes without `--legacy` are not ready until the operator has run `detach --unverified`.
