# A removed member made a repository by the hub's form

**How it showed.** `POST /new` made one in the organisation, with a token or with a cookie.

**Found by.** A test of the fixes to rights.

**Cause.** Credentials were judged only for the mentioned repositories that exist.

**Fix.** Lowered roles are held against every name that is mentioned. A form that gives its owner as a number is still not understood.

**Test.** `a_reader_makes_no_repository_by_the_hubs_own_form`.

**Cost.** One `whoami` for such a write with a cookie.

**Since then.** One case remained. [A wider rule](numbered_owner_escapes_a_limit.md) has replaced the search of the body.
