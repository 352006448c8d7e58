# A rename on the legacy hub undid `org remove` (partly open)

**How it showed.** The operator removed Bob from `lab`. His account on the hub was renamed, and the same token read `lab`'s private repository again.
After a first fix, a token that was first seen after the rename still did, and one of a reader's wrote.

**Found by.** A tester of the operator's tools.

**Cause.** Removals and reading roles are filed under the user's name, and the next adoption gave the token another.

**Fix.** Before a token's record gets a name, the limits of its user's former name are copied to that one (`accounts/src/role_overrides.rs`). The former name is the one in the token's record,
and the one with which the hub's id for the user was last seen. A command may also use a new name that no gateway has heard yet. So `org remove` and `org add --role read` ask the hub whose the organisation's
kept tokens are. If it does not answer in five seconds, or `verify` has passed, a token gets the new name and its limits when it is next examined.

**What remains.** A new token has the hub's role if nothing ties it to the old name. That is so if the hub's `whoami` gives no ids and none of the older tokens has been examined since the rename,
or if no token of the user's has been examined under the name that the operator used since this release began to record ids. An idle token that only 0.1 saw could be
examined again for that, which was not tried. For the rest, no fix is possible. If Bob is renamed to Robert and replaces his token, the hub ends one token and vouches for another,
whose user is in `lab`. If Bob leaves and a Robert joins, it gives exactly the same answers. To refuse the first is to refuse every new member.

**Test.** `crates/accounts/tests/renames.rs`, `what_the_operator_took_from_a_user_outlasts_a_rename_on_the_legacy_hub`, `a_removed_member_does_not_return_with_a_new_name_and_a_new_token` and
`a_removal_under_a_name_that_no_gateway_has_heard_yet_takes_effect`. The script `renamed_member_with_a_new_token` shows what remains, and is expected to fail.

**Cost.** A new table, `last-name`, which a backup copies before `member-removals`. One more read whenever a token with an id is examined, and a few calls at a rename. Until `verify` has passed, those two commands send
the hub a request for each kept token of the organisation's, and take up to five seconds longer. None of that was measured.

**Since then.** [The hub now gives its users' roles](../the-hub-gives-roles.md). That replaced this fix and its tests, except for the limits that earlier releases recorded.
