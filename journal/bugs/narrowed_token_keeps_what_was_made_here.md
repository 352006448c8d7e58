# A token that the hub narrowed kept what was made in Tessera

**Found by.** A reading of the known issues.

**How it showed.** The hub limited a token to most of an organisation's repositories, in silence. It went on writing in that organisation's new ones.

**Cause.** [An earlier fix](one_refusal_locks_a_member_out_of_everything.md) took any refusal in fewer than half for a member's single loss.

**Fix.** The token is tried in a stand-in: see [the design](../the-hubs-answer-decides.md).

**Test.** `a_token_that_is_narrowed_to_most_of_them_loses_what_was_made_here`.

**Replaced.** It takes the place of the test of "half". `a_later_token_is_tried_on_what_has_switched_since_the_first` keeps its assertion, and its token is now for two repositories, where it had been refused in one.
