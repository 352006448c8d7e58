# A member who was removed came back

**How it showed.** One token lifetime after `tessera org remove`, the member read the organisation's private files again, and deleted a
repository.

**Found by.** The review of 89b5310.

**Cause.** The command changed only the token's record, which the hub's next answer overwrote.

**Fix.** A removal is a record of its own, which is applied whenever a token is read. It also covers tokens that are seen later, and
repositories that have not switched. Only `org add` ends it.

**Test.** `a_member_whom_the_operator_removes_stays_out_until_added_again`. An older test had expected the hub to undo a removal, and now
expects the opposite.

**Cost.** A new table, `member-removals`, which is read in the same call as the account. Earlier releases ignore it.

**Since then.** [The hub now gives its users' roles](../the-hub-gives-roles.md). That replaced this fix and its tests, except for the limits that earlier releases recorded.
