# An owner's token that came between a loss and its salvage was kept out for ever

**How it showed.** The hub lost one of an owner's two repositories. His token was first shown after that, and the copy was then salvaged. His read of it was held for two minutes,
and got a 503. The same token was let in if it came after the salvage.

**Found by.** An attack on the fix of [`salvage_widens_token`](salvage_widens_token.md).

**Cause.** Nothing had noticed the loss, so the token was tried on the copy. The hub refused everybody, and the token's record named the repository until a trial should succeed. None could.

**Fix.** If a token's first trial on a copy shows nothing, the hub is asked whether it still has the repository. If not, the copy is set aside and
[needs no trial](token_after_loss_is_untried.md). This is done only if an id or an older repository shows that the owner's name has not changed hands. If the denial was false, the token
is tried when the copy returns, [even during a pause](false_denial_excuses_a_trial.md).

The hub's dates are whole seconds, and a tie between the lost repository and a remaining one used to fall by the catalog's order. Now it never shows the account's age: the
token needs [the operator's word](salvage_passes_to_new_registrant.md), as it did if it came after the salvage.

**Test.** `an_owner_whose_token_comes_between_the_loss_and_the_salvage_is_let_in` and `a_repository_of_the_same_date_is_not_an_older_one`.

**Cost.** A limited token that comes between the loss and the salvage is let in too, like one that comes later.
A trial that shows nothing is followed by a listing and one more request. A new token without a known id costs a request for each copy that shares the oldest one's date, which is
every copy if the hub gives no dates. If the hub fails during that first trial, the token still needs `import-tokens --only` after the salvage. None of this was measured.
