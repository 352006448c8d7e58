# One broken repository could keep its owner's new tokens out

**How it showed.** The hub failed every request about one repository. A token that no gateway had seen could not read its owner's others.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A new token is first tried on a sample of each owner's repositories, and a failure in one of them failed the whole examination.

**Fix.** The sample passes over a repository in which the hub fails, if another has answered. That gives the token nothing there, since it
[must be tried in each](failed_trial_widens_late_token.md). If the hub fails in every repository of the sample, that is taken for an outage, and the request gets a 503 as before.

**Test.** `a_broken_repository_among_the_first_that_are_tried_keeps_no_new_token_out`.

**Cost.** The token's first request waits for the 20 s in which a failing request is repeated.
