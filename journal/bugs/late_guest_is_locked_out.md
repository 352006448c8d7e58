# A guest or a narrow token that came after the switch was locked out

**Found by.** A reading of the known issues.

**How it showed.** The hub let the token into a repository, Tessera gave a 404, and `verify` released the hub.

**Cause.** Where Tessera had authority, the record's no was final.

**Fix.** The hub is asked, and `verify` names the token: see [the design](../the-hubs-answer-decides.md). Listings follow the same answers, so they also hide what a token has lost since the switch.

**Test.** `a_guest_and_a_narrow_token_that_come_after_the_switch_work_and_keep_the_hub_on`, `the_hubs_yes_opens_neither_what_was_hidden_here_nor_another_incarnation`, and three planted bugs in `models/lazy_rights.pml`.

**Replaced.** `a_token_that_the_hub_calls_fine_grained_has_no_rights_after_the_switch` now demands that of a token without the hub, and that `verify` names it.
