# An incomplete inventory released the hub

**How it showed.** The operator's token was an ordinary user's, and the inventory named only what that token could list. `verify` released the hub, which had another private repository.

**Found by.** Reading, and then a script.

**Cause.** An inventory counted as whole if it was as long as the listing.

**Fix.** That guess is deleted, by [the rule](../stating-what-is-unseen.md). A token that is not shown to be an operator's needs the waiver `unproved`, which is filed under that token's hash.

**Test.** `a_token_that_sees_only_its_own_needs_a_waiver_to_end_the_migration`.

**Cost.** One more command on a hub whose repositories all belong to the token's holder.
