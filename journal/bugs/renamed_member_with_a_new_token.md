# A removed member can return with a new name and a new token

**How it showed.** The operator removed Bob from `lab`. On the legacy hub he was renamed to Robert, and showed only a token that no gateway had seen. It read `lab`'s private repository.

**Found by.** Not recorded. It is what remained of [`removed_member_returns_under_new_name`](removed_member_returns_under_new_name.md), which a test of the operator's tools found.

**Cause.** A limit was filed under its user's name, while the hub went on giving that user the role.

**Fix.** The first fix asked the limited members' tokens whether a newcomer was somebody else. It missed a member who had never shown a token, and every repository that had not switched. It also scanned all partitions for each new token.
[The hub now gives its users' roles](../the-hub-gives-roles.md), so the removal fails until the hub has made it.

**Test.** `a_member_is_removed_only_once_the_hub_agrees_and_returns_only_by_the_hub`, `a_role_that_no_token_shows_is_lowered_only_on_the_operators_word` and `a_limit_that_the_hub_lacks_keeps_new_members_out_until_it_is_settled`.

**Cost.** The operator has to act on the hub.

**Since then.** While a limit is unsettled, such a newcomer is refused in the organisation's unswitched repositories too, and its token is not passed on there. An honest one needs `org add`, as after the switch. The test is `an_unsettled_limit_keeps_new_members_out_of_what_has_not_switched`.
