# A switched repository that the hub had lost kept new tokens out for ever

**How it showed.** A private repository switched, and was then deleted on the hub. Its owner's next token could not read it: the request was held until the client gave up.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A late token needs the hub's yes in each switched repository, and no such answer could come any more.

**Fix.** `verify` already asks the operator to waive `denied` for that repository. With that waiver, a trial in which the hub refuses everybody counts as passed. Without it the
token still gets a 503, since the denial may be false.

**Test.** `a_switched_repository_that_the_hub_has_lost_needs_no_trial_once_that_is_waived`.

**Cost.** A limit that a new token had in that repository alone [cannot be found](token_after_loss_is_untried.md).
