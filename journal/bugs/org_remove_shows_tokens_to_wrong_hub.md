# `org remove` showed members' tokens to a wrong legacy hub

**How it showed.** A node had a wrong `--legacy`, and rightly refused to serve. `org remove` through it sent the kept tokens of the organisation's members to that address.

**Found by.** A tester of the fixes.

**Cause.** Since 09bac2e that command, and `org add --role read`, ask the hub whether a member has been renamed. They did so even if the node's hub was not the store's.

**Fix.** Such a node does not ask (`admin/src/routes/accounts.rs`).

**Test.** `a_removal_shows_no_users_token_to_a_hub_that_is_not_the_stores`.

**Cost.** Through such a node the command does not notice a rename, as when the hub is down.
