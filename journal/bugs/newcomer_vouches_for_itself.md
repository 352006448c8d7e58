# A new holder of a name was believed for a repository of their own

**How it showed.** Dan, who had never shown a token, closed his account after his repository had switched. Mallory registered `dan` and made a repository on the hub, which
switched too. Her token was then taken for Dan's, and was kept out of his repository only because it could not be tried there.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A token with no id to compare is believed while the hub has one of the name's four oldest switched repositories. Hers was among them.

**Fix.** Only the oldest counts, and those that were made before `migrate start`.

**Test.** `nor_does_it_once_a_repository_of_the_newcomers_has_switched`.

**Cost.** An owner who has deleted all of those on the hub needs `import-tokens --same-accounts` for such a token. The hub's clock is compared with a node's.
