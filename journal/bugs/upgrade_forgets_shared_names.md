# After an upgrade from 0.1, the hub's names counted as unused

**How it showed.** `token create bob --new-user` gave a stranger Bob's private repository. `org add lab eve` made a local `lab`, from which `org remove` could not take the hub's members.

**Found by.** A tester of the operator's tools.

**Cause.** Version 0.1 recorded no shared names, and only a later adoption did. With the hub off there is none.

**Fix.** Before a local account is made, the adopted tokens themselves are searched for its name.

**Test.** `the_names_of_a_token_that_version_0_1_adopted_are_the_hubs`.

**Cost.** `--new-user`, and `tessera org` for a name without an account, read every token, so they need every metadata group. The time was not measured.
