# A cookie escapes a lowered role

**How it showed.** A user whom the operator had made a reader renamed a repository with her session cookie.

**Found by.** A reading of the fixes for passed routes, and then its script.

**Cause.** A gateway knows whose a token is, but not a cookie or a password.

**Fix.** The hub's `whoami` is asked with the cookie or the password, which is left out wherever its user's token would be. A cookie is judged even if a token comes with it.
Where that route takes neither, nothing says whose they are, and refusing them all would shut every member out of the pages.

**Test.** `a_lowered_role_holds_for_a_cookie_and_a_password_too`.

**Cost.** One more request to the hub for each passed request with such a credential that may name a repository, except for reads of a public one.

**Since then.** [The hub now gives its users' roles](../the-hub-gives-roles.md). That replaced this fix and its tests, except for the limits that earlier releases recorded.
