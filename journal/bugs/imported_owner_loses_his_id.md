# The id of a token that was imported after a salvage was never recorded

**How it showed.** After a salvage, the operator imported the owner's token with `--same-accounts`. His next token had the same id, and got a 404 for his private repository.

**Found by.** An attack on the fix of [`newcomer_slips_into_a_salvage`](newcomer_slips_into_a_salvage.md).

**Cause.** That fix recorded no id for a token that came after the loss and had rights already, even if the operator had given them.

**Fix.** An imported token's id is recorded when the hub is first asked about it, as before.

**Test.** `the_id_of_a_token_that_is_imported_after_a_salvage_speaks_for_the_next`.

**Cost.** None.
