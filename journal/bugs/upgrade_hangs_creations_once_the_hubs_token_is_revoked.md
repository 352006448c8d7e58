# An upgrade hung creations once the hub's token was revoked

**Found by.** A test of upgrades. Our own fix had caused it.

**How it showed.** Release 0.4 had released a hub that stayed on, and the operator had revoked Tessera's token there. After the upgrade, every creation and every 404 hung.

**Cause.** The upgrade withdraws an old verdict once the hub is seen to be on, and took a 401 for that. No question to the hub could then succeed. An undelete withdrew a verdict in the same way.

**Fix.** Both do so only if the hub takes the operator's token, since otherwise no round could pass again. Our first tries failed: a refusal of `whoami` is forgiven for the sake of service tokens, and a hub may list to a bad token as to a stranger. `forgets_operator` already knew which to ask.

**Test.** `a_verdict_stands_while_the_hub_refuses_the_operator`, by an undelete. Only the script makes the upgrade.

**Cost.** None.
