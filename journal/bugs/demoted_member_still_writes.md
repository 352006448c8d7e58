# A member who was made a reader still wrote

**How it showed.** After `tessera org add lab bob --role read`, the token that Bob had from the hub overwrote a file and deleted the
repository.

**Found by.** The review of 89b5310.

**Cause.** Of the hub's role and the operator's, the greater counted.

**Fix.** The operator's role replaces the hub's, unless the user or the organisation is a local account, and so is not the hub's.

**Test.** `a_member_whom_the_operator_makes_a_reader_no_longer_writes`.

**Cost.** No format changed. Whoever is listed as a reader, and wrote by the hub's role, stops writing with the upgrade.

**Since then.** [The hub now gives its users' roles](../the-hub-gives-roles.md). That replaced this fix and its tests, except for the limits that earlier releases recorded.
