# A public repository could not be hidden before its switch

**How it showed.** `update_repo_settings(private=True)` got a 409 until the switch, although the hub has that route.

**Found by.** A test of rights during a migration.

**Cause.** A change of the visibility alone was never passed on.

**Fix.** It is, if it comes with one of the hub's own tokens. A hub without the route still leads to the 409.

**Test.** `an_owner_hides_a_repository_before_its_switch`.
