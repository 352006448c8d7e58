# A node of version 0.1 erased a token's limit for good

**How it showed.** During a rolling upgrade a token was imported with `--only`, and then shown once to an old node. Afterwards it read and wrote its user's other
repositories on every node.

**Found by.** The review of 89b5310.

**Cause.** The limit lay only in the token's record, which version 0.1 writes anew whenever it asks the hub.

**Fix.** The limit is also kept in the token's ceiling, a table that the old release does not know, and is applied whenever the token is read. A record that an
old node wrote also lacks the mark that it was tried, so limits that only the hub knows are [looked for again](hidden_token_limit_lost_at_switch.md).

**Test.** `a_stated_limit_outlasts_a_release_that_rewrites_the_token_without_it`.

**Cost.** A ceiling has one more field at its end. A node of version 0.1 itself still ignores the limit, until it is upgraded.
