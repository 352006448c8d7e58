# A refused write showed a repository that its sender had lost

**Found by.** [The comparison of a hub with a gateway](../the-hubs-answer-decides.md).

**How it showed.** A reading member whom the hub had shut out of a repository got a 403 for a commit there. The hub gave a 404.

**Cause.** His role refused the write, and his record said that he could read.

**Fix.** Such a refusal is told only after the read has been admitted.

**Test.** `a_gateway_gives_each_token_what_the_hub_alone_does`, seed 1.
