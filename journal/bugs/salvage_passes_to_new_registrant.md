# A salvaged repository could go to a new holder of its owner's name

**How it showed.** Dan, who had never shown a token, closed his account. His private repository was salvaged, and whoever registered `dan` next could read it.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** An account's id is learnt only from one of its tokens. Without it, a new holder looks just like an owner whose repository the hub has lost, and both were believed.

**Fix.** Neither is believed now, unless the hub lists a repository under that name which is older than the salvaged one. Otherwise the token is a namesake's until the operator imports
it with `--same-accounts`. The salvage judges the tokens that were first seen since the loss in the same way. So that it can tell which those are, a new token's examination first
looks whether the hub still has the owner's oldest copy.

**Test.** `a_holder_who_is_first_seen_after_the_loss_gets_it_only_on_the_operators_word`. `or_if_the_hub_still_has_an_older_repository_of_theirs` is the control.
`a_salvaged_repository_stays_with_the_hubs_account` had its owner show his first token after the salvage, which nothing tells from this attack. He now shows it before the loss.

**Cost.** An honest owner whose oldest repository was lost needs the operator's word for a new token, unless the hub gives ids and an earlier token showed one. Until then that token
has no rights in any of the owner's switched repositories, and blocks the switch of the others. A new token with no id to compare costs a read of its owners' records, and up to
five requests to the hub for each. It was not measured.
