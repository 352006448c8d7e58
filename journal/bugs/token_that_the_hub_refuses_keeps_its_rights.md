# A token that the hub refused everywhere kept its rights

**How it showed.** The hub suspended a user, and still said whose her token was. It went on reading and committing in her switched repositories.

**Found by.** A test of rights during a migration.

**Cause.** A refusal in all of a user's own repositories was taken for the hub's failure, with no bound in time.

**Fix.** That guess is gone. A refusal that the operator does not get counts, and the token gets its rights back when the hub relents. See also [the recheck](demoted_member_writes_for_ten_minutes.md).

**Test.** `a_token_that_is_refused_in_all_its_users_repositories_is_out_until_that_ends`. It replaces the half of `a_hub_that_starts_to_refuse_a_user_does_not_close_her_switched_repositories` that asked for the guess.

**Cost.** A hub that wrongly refuses a user, twelve times in a row while it admits the operator, closes her switched repositories until it stops. An examination that reuses its sample saves one read of metadata.
