# An old member vouches for an organisation that was registered anew

**How it showed.** It did not. On a hub without ids, whoever registered a closed organisation's name would get what had been made under it in Tessera, by letting one of its old members join.

**Found by.** A reading of the code.

**Cause.** Any earlier token that still had the name showed that it had not changed hands. A token stands for its user, though, and not for an organisation.

**Fix.** An earlier token speaks only for later ones of the same user. Any other needs an older repository on the hub, or the operator's word.

**Test.** `one_members_token_does_not_show_that_of_an_organisation_for_another`.

**Cost.** On such a hub, each new member of an organisation whose oldest repository was made in Tessera needs `org add`. `verify` names them.
