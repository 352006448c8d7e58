# More rights in one repository took a member's own

**Found by.** [The comparison of a hub with a gateway](../the-hubs-answer-decides.md).

**How it showed.** The hub gave a member more in some switched repositories than in another. His token then got a 404 in what he had made in Tessera.

**Cause.** Mixed answers that were no plain loss counted as a limit of the token's.

**Fix.** A stand-in shows his role, and whatever differs from that is an exception: see [the design](../the-hubs-answer-decides.md).

**Test.** `a_gateway_gives_each_token_what_the_hub_alone_does`, seed 1.
