# A removed member got his role back by taking his old name again

**How it showed.** Bob had a role in `lab` from `org add`. He was renamed to Robert on the legacy hub, and the operator removed Robert. He took his old name back, and the same token read
`lab`'s private repository again, also with the hub off. In the other direction, a reader who was renamed, made a writer with `org add` and renamed again only read.

**Found by.** A tester of the fixes.

**Cause.** [A rename carries the removal](removed_member_returns_under_new_name.md) to the other name, but a role in that name's account counted instead of it. Neither had a date.
So the name of any member who existed only in Tessera would have done as well.

**Fix.** `org add` and `org remove` are dated. A limit that comes from a former name bounds an earlier role, and yields to a later one, so a token that is shown late undoes nothing. It does not yield
if the name is known to mean somebody else here. Only limits follow a user, and only legacy tokens are bound by them: the account keeps its role for the tokens that Tessera made for it.

**Test.** `an_earlier_role_under_an_old_name_does_not_lift_a_limit`, `nor_does_a_later_one_that_was_meant_for_somebody_else` and `a_token_that_reports_a_rename_late_does_not_undo_a_later_role`.

**Cost.** The records in `member-removals` gain a last field, and `org add` makes one more write. Two commands under different names are ordered by the clocks of the nodes that took them.
`org list` still shows the old name's role. An `org add` through a node of version 0.1 does not lift a reading role, or a limit from a former name: repeat it after the upgrade.

**Since then.** [The hub now gives its users' roles](../the-hub-gives-roles.md). That replaced this fix and its tests, except for the limits that earlier releases recorded.
