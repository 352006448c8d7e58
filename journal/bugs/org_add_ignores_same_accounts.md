# `org add --same-accounts` dropped the flag for a user whom no gateway had seen

**How it showed.** After `org add lab bob --role read --same-accounts`, Bob's legacy token still deleted a repository of `lab`. A member who was added in that way got nothing.

**Found by.** A tester of the operator's tools.

**Cause.** The flag counted only for a name that the hub was known to have. Most members own no repository, so they were made as local users.

**Fix.** The flag always counts for the user, unless the name is Tessera's already. For the organisation it counts as before, since the flag may have been given
for the member alone, and a new organisation must not go to whoever registers its name.

**Test.** `a_role_reaches_a_user_of_the_hub_whom_no_gateway_has_seen`.

**Cost.** Somebody new must get a token with `--new-user` before joining one of the hub's organisations with that flag. The refusal, the help and the guide say so.
