# A token that was shown once was forgotten in a crash

**How it showed.** A gateway answered a read with a new legacy token, and died. The token was not shown again until the hub was off, and was then refused.

**Found by.** A reading of [the change that lets a token be used before it is examined](../first-use-of-a-token.md).

**Cause.** A private read waited for the token's write only as long as it had waited for the hub. After a public read, the token waited in a queue in memory.

**Fix.** Both store it under its user before they answer, and `verify` examines whatever is stored. A public read gives the hub 3 s to say whose the token is, since it must not depend on the hub. After that the gateway tries for 17 minutes.
We first held that to store a token without the hub's word would let anybody fill the metadata. It does not if the room is fixed: such a token goes into one of 256 lists of 16, and leaves it once the hub has answered.

**Test.** `a_token_that_is_shown_once_outlives_its_gateway_and_the_hub`, for both kinds of read, `a_first_read_is_not_answered_before_its_token_is_stored` and `a_token_that_is_shown_once_while_the_hub_cannot_identify_it_outlives_its_gateway`.

**Cost.** A token's first public read on each gateway makes one glance at its record. A new token's also waits for `whoami`, a read and a commit. All of these run beside the read itself. A token is still forgotten if the metadata or its list is full at its only use, and its gateway then dies.

**What remains** is the operator's to state ([the rule](../stating-what-is-unseen.md)): `verify` fails for each token in the inventory that has no record. The test is `a_token_in_the_inventory_that_no_gateway_has_kept_fails_verify`.
