# A late token was tried on only 1,000 of an owner's repositories

**How it showed.** The hub hid an organisation's 1,001st repository from a token, which was first seen after the switch. The token could read it here.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A request waited while its new token was tried, so the trials were limited, and the token had its rights in the rest.

**Fix.** All are tried, in the background, and the token [has no rights where it is untried](failed_trial_widens_late_token.md). A request waits five seconds for that at most,
and then has the token tried on its own repository.

**Test.** `a_late_token_is_tried_on_more_than_a_thousand_repositories`.

**Cost.** One request to the hub for each switched repository of each of a new token's owners, 16 at a time, from each node that sees the token meanwhile. If that takes over
five seconds, the token's creations and listings under that owner get a 503 until it has ended. It was not measured.
