# A revoked token worked for as long as the hub was down

**How it showed.** A token was revoked on the hub, which went down before Tessera next asked. It read and committed in switched repositories throughout the outage.

**Found by.** A test of rights during a migration.

**Cause.** The hub's last answer had no limit of age.

**Fix.** It holds for `--legacy-token-grace`, ten lifetimes by default, and then requests get a 503 (`rights/outage.rs`). From format level six, a worker's lap records when the hub last answered it. A hub that forgets the operator's token too counts as silent. One that has no `whoami` at all does not. The limit ends with `verify` or a detach.

**Test.** `tokens_outlast_a_silent_hub_only_for_the_grace`. The test of a hub that forgets every token now states its grace.

**Rejected.** Counting from the token's record: reads do not renew it, so an outage of a second would stop every reader. Counting on each node: a restart would begin the grace again.

**Cost.** An outage of over five minutes stops legacy tokens in switched repositories too. Laps write one record in each lifetime, and gateways read it only when the hub has left a token unconfirmed. The grace counts from the hub's last answer about any token, so the length of a lap adds to it.
