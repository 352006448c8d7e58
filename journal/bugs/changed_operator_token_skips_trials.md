# A token that could not be read was not tried at a switch

**How it showed.** The hub's operator token was changed. A token that worked in one repository only could read another once the hub was off.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Kept tokens are encrypted with a key that comes from the operator's token, and a hub answers only to a token's text. The switch passed over such a token.

**Fix.** The worker [names the repository in the token's record](failed_trial_widens_late_token.md) before it switches it, even if `unknown-rights` is waived. The token is tried there
when it is next shown. It keeps what it had in the repositories that switched earlier, and in the few of its user's own in which it was last admitted.
That the hub [cannot be asked whether it has revoked such a token](hashed_token_outlives_revocation.md) is still open.

**Test.** `a_token_that_cannot_be_read_at_the_switch_has_no_rights_there_until_it_is_tried`.

**Cost.** An honest token that is neither shown nor imported between the change and the hub's end loses the repositories that switched meanwhile. `verify` names it. After 256 such
repositories, its owner's switches wait until it is shown, imported or revoked.
