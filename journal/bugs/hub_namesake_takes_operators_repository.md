# Whoever registered a name on the hub got the operator's repositories under it

**How it showed.** The operator made the private `internal/weights`. Mallory registered `internal` on the hub, and could read and delete it.

**Found by.** The review of 89b5310.

**Cause.** A name was kept from the hub's users only if it had an account here, and the operator needs none to make a repository.

**Fix.** Before an operator's token makes or duplicates a repository here, the owner's name is recorded as kept, unless the hub is known to have it.
A kept name counts as an account does. No account is made, since nothing says whether it will be a user or an organisation.

**Test.** `registering_a_name_gives_nothing_that_the_operator_has_made_under_it`.

**Cost.** A new table, `kept-name`, and a few more calls for each creation by an operator, which were not measured. A user of the hub who has no repository
there and has never been seen needs `--same-accounts` for a repository that the operator makes for them. Names under which an earlier release made
repositories are [kept when a token first comes with them](upgrade_keeps_no_name.md).
