# After an accepted loss, a store cannot be detached from a hub that is gone (open)

**How it showed.** One etcd group went back to before a switch, after the legacy hub had been turned off. `detach --unverified` was refused, and nodes without `--legacy` served nothing.

**Found by.** A tester who attacked the fix of [`accepted_loss_keeps_the_verdict`](accepted_loss_keeps_the_verdict.md).

**Cause.** That fix withdraws the verdict, and the repository counts as not having switched.

**Fix.** None has been tried. [The runbook](../../docs/runbooks.md#the-group-has-lost-acknowledged-writes) has a way out, which the tester followed. The old bug lost data, and this one does not.

**Test.** `lab/scenarios/known-issues/stuck/accepted_loss_needs_a_hub_that_is_gone.py`, which is expected to fail.

**Cost.** None.
