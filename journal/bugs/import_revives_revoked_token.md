# An import revived a revoked token

**How it showed.** A gateway had recorded that the hub no longer knew a token. Importing an older list made it work again. A line without
organisations also stripped the token's roles.

**Found by.** The review of 89b5310.

**Cause.** An import was recorded as a new answer from the hub.

**Fix.** An import keeps whether the token has ended, when the hub last spoke, and the roles that it does not name. It does not give back a
role that the hub was seen to take away.

**Test.** `an_import_neither_revives_a_token_nor_strips_its_roles` and `an_import_does_not_give_back_a_role_that_the_hub_took_away`.

**Cost.** An adopted token's record has one more field at its end.
