# A valid token got a 401 because its trials were slow

**How it showed.** Every repository had switched, and the hub failed all requests about one of them. Each new token of its owner's was called invalid, everywhere.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [A new token is tried on every switched repository](hidden_token_limit_lost_at_switch.md), and one failure failed them all. And once all have switched, an examination
that took over two seconds was taken to mean that the hub was off. A few hundred repositories can take as long.

**Fix.** Once the hub has said whose a token is, the request waits for its examination, and gets a 503 if that fails. A repository in which the hub fails
[is closed to the token until it has been tried there](failed_trial_widens_late_token.md), and the others are not.

**Test.** `a_repository_in_which_the_hub_fails_for_everybody_keeps_no_new_token_out`.

**Cost.** A hub that stops between its `whoami` and the examination holds that request until its deadlines pass.
