# A cookie that `whoami` does not take escapes the operator's limits

**How it showed.** The operator made Ada a reader. The legacy hub took her cookie on every route but `whoami`. With that cookie she renamed a repository through a gateway.

**Found by.** A reading of the fix that made lowered roles hold for cookies and passwords.

**Cause.** Only `whoami` could say whose a cookie was. If it said nobody's, the cookie was passed on.

**Fix.** [The hub now gives its users' roles](../the-hub-gives-roles.md), so no cookie needs judging. Where an earlier release left a limit that the hub lacks, every cookie and password is kept from that organisation until the operator settles it.

**Test.** `a_limit_that_the_hub_lacks_holds_for_a_cookie_and_a_password_too`, whose hub takes neither at `whoami`.

**Cost.** One request fewer for each page with a cookie.
