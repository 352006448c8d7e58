# A false denial during the last `verify` cost an old name

**How it showed.** The hub denied one old name, and nothing else, while `verify` ran. `verify` passed, and the name was lost with the hub.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [An alias lapses](old_name_returns_after_deletion.md) when the hub stops redirecting it, and nobody was told.

**Fix.** The workers' listing asks about every alias, and an alias remembers that the hub has redirected it since `migrate start`. From then
on only a gateway could end it, so a lapse fails `verify` as `denied`, which can be waived.

A denial that lasts from before the start until the hub is off still ends the name. The hub gives the same answers if the name was used again
and deleted there, and then to keep the alias would serve the wrong repository. Only the operator can tell, so such a name fails `verify` if it is in the inventory. `ada/unseen`, in `an_old_name_that_is_used_again_and_deleted_leads_nowhere`, is
that other case: its name must end, and `verify` must pass without a waiver. Neither case leaves a record here, and the list shows the same repositories in both. A write that cannot succeed is no help, as it is against
a stale replica, since it names the old name and is denied too. Only a creation under that name does not, and that would end the redirect on the hub. The repository itself is never lost.

**Test.** `verify_does_not_pass_while_the_hub_denies_an_old_name`, in `lab/scenarios/tests/migration/old_names.rs`. For the inventory, `an_old_name_in_the_inventory_outlives_the_hub_or_fails_verify`.

**Cost.** An alias has one more field, at its end. A listing makes two requests for each old name, and it and `verify` scan the aliases once
more. This was not measured.
