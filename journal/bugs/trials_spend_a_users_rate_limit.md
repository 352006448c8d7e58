# Trials spent a user's rate limit

**Found by.** A test of rights during a migration.

**How it showed.** On a hub that allows each user 100 requests a minute, Tessera sent 4,100 with one token, and that user's downloads hung.

**Cause.** Trials were paced only by the hub's speed, and repeated a 429 whatever its `Retry-After`.

**Fix.** A node learns a token's limit from its first 429. Its trials then wait that out, and take half of what the hub had served (`legacy/src/allowance.rs`). While a token is refused so, a private repository that the hub has shown it within the grace is read with the operator's token.

**Test.** `trials_stop_at_a_users_limit_and_what_he_has_read_stays_readable` and `after_a_refusal_what_can_wait_takes_half_of_that_tokens_limit`. The script now counts 215 requests, and no failed download.

**Rejected.** A low rate from the start would take days for a large owner on every hub, and no rate is safe for an unknown limit. To go by the record while the hub refuses would let a narrow token widen itself by spending its limit.

**Cost.** The first refusal still comes. For that one period the user's writes and other private reads wait. A sweep that waits holds its worker's slot.
