# A removed member returned under a former member's name

**How it showed.** The hub gave no ids. Dan, a member of `lab`, closed his account. Bob, whom the operator had removed, renamed himself `dan` and replaced his token. It read `lab`'s private repository.

**Found by.** A test of the fix for [`renamed_member_with_a_new_token`](renamed_member_with_a_new_token.md).

**Cause.** `may_evade_a_limit` took the mere record of Dan's token as proof that `dan` was an old member.

**Fix.** An earlier token counts only while the hub still answers it with that name, as it does for [an owner](name_without_id_changes_hands.md).

**What remains.** A role that the operator gave with `org add` belongs to the name, and is how a doubt is settled. So Bob still gets it, unless the operator removes Dan.

**Test.** `nor_does_she_return_under_the_name_of_a_member_who_has_left`. `known_issue_a_removed_member_takes_a_name_to_which_the_operator_gave_a_role` is expected to fail.

**Cost.** The hub says exactly the same if Dan has only rotated his token. So once all of a limited member's tokens have ended, a member who revokes all their tokens before showing the next needs `org add`, once.
`verify` names that token. In an organisation with a limit, a member's new token costs another `whoami`.

**Since then.** [The hub now gives its users' roles](../the-hub-gives-roles.md), which replaced this fix and its tests. A role that the operator gave no longer passes with its name once all that name's earlier tokens have ended (`a_role_does_not_pass_to_the_next_holder_of_its_users_name`).
