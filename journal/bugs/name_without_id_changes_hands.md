# On a hub without ids, a name can change hands unnoticed (open)

**How it showed.** The hub's `whoami` gave no ids. Bob had a repository that was made in Tessera, and none on the hub. His token ended, and another that acted for `bob` read that repository.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Such a hub says the same of a new holder of a name as of the old one.

**Fix.** Only in part. A hub deletes a closed account's repositories, and those do have ids. So a new token is a namesake's if the hub has lost the four oldest of that name's switched
repositories, or all if there are fewer. That was already the rule for an owner whose id had never been seen.

No fix is possible for an owner who never had a repository there. If Bob replaces his token, the hub ends one token and vouches for another with the same name. If he closes his account
and Mallory registers it, the hub gives exactly the same answers. To refuse her is to refuse everybody who replaces a token.

**Test.** `nor_does_it_on_a_hub_that_gives_no_ids`. `nor_does_it_there_if_the_hub_never_had_one_of_them` is expected to fail.

**Cost.** If an owner deletes those repositories on the hub directly, their next new token needs `import-tokens --same-accounts`.
