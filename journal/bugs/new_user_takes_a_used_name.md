# `token create --new-user` accepted a name that owned repositories

**How it showed.** The operator made the private `acme/secret`, and a new user `acme` read it. On a node without the hub, a new user could also take a migrated owner's name.

**Found by.** A tester of the operator's tools.

**Cause.** Only an account, or the word of a node that had the hub, made a name count as used.

**Fix.** A kept name, a repository and an adopted token count too.

**Test.** `a_new_user_does_not_get_a_name_under_which_the_operator_has_a_repository`, and `the_hubs_owners_keep_their_names_when_nodes_run_without_it`.

**Cost.** Somebody for whom the operator has made a repository gets a plain `token create`.
