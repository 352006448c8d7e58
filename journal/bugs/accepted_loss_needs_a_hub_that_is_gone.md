# After an accepted loss, a store could not be detached from a hub that was gone

**How it showed.** One etcd group went back to before a switch, after the legacy hub had been turned off. `detach --unverified` was refused, and nodes without `--legacy` served nothing.

**Found by.** A tester who attacked the fix of [`accepted_loss_keeps_the_verdict`](accepted_loss_keeps_the_verdict.md).

**Cause.** That fix withdraws the verdict, and the repository counts as not having switched.

**Fix.** The refusal names each such repository with its id, and `salvage` and `drop` [can do without the hub](empty_stand_in_ends_tokens.md). With `--hub-is-gone` they set the copy aside
first, as a denial would have. [The runbook](../../docs/operate/runbooks.md#the-group-has-lost-acknowledged-writes) says so.

**Test.** `a_store_whose_switches_were_lost_can_leave_a_hub_that_is_gone` in `lab/scenarios/tests/engines/rollback.rs`.

**Cost.** It takes one command for each repository, which waits ten seconds for the hub. They can run at once, and the refusal names a hundred at a time. If the first group has gone back to between `migrate start` and the end of its first listing,
an empty hub must still stand in for that listing.
