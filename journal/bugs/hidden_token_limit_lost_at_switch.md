# A limit that the hub did not state was lost at the switch

**How it showed.** A token that worked in one repository only, and one that only read in a third, had all their users' rights once the hub was off.

**Found by.** The review of 89b5310.

**Cause.** A token was tried on two or three of an owner's repositories when it was first seen, and never on the others.

**Fix.** Before a repository switches, every token that is kept under its owner is tried on it, for the most that its record allows. A refusal that the
operator's token does not get has the token examined there, which makes its rights unknown and blocks the switch. A token that gets rights later is tried
on [all of each owner's switched repositories](late_token_skips_later_repositories.md) before it has them. `verify` tries every token on every repository again.

**Test.** `a_token_is_tried_on_a_repository_that_was_made_after_it_was_seen`, `a_token_that_is_first_seen_after_the_switch_is_tried_on_every_repository`
and `verify_finds_a_limit_that_was_set_after_the_switch`.

**Cost.** One request to the hub for each token and repository of an owner, before the switch and in each `verify`. That is a million requests for an
organisation with 100 tokens and 10,000 repositories. A switch now waits while those requests fail, and for up to 2 s after a token that may not write was
examined, because gateways remember its earlier record for that long. A new token's first request waits for its
trials, 16 at a time. A token's record has one more field at its end. With 20 tokens, 30 repositories and `--request-rate 40`, 600 of the migration's
1,429 requests were trials, and the rate was kept.
