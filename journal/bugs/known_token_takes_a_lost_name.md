# A token that was known under another name got a salvaged repository

**How it showed.** Eve's token had been shown to a gateway. An organisation that she did not belong to lost its only repository, and she then came to have an organisation of that name.
The repository was salvaged, and her token read it.

**Found by.** An attack on the fix of [`newcomer_slips_into_a_salvage`](newcomer_slips_into_a_salvage.md).

**Cause.** A salvage [doubts the tokens that came after the loss](salvage_passes_to_new_registrant.md), and went by when each was first seen at all.

**Fix.** A token's record says when it came by each further name, and the salvage goes by that.

**Test.** `nor_does_a_known_token_that_comes_by_the_owners_name_after_the_loss`.

**Cost.** A token's record has a new field at its end, which an earlier release ignores and drops. An honest member who joins between a loss and its salvage needs an id, an older
repository or the operator's word, as a new token does.
