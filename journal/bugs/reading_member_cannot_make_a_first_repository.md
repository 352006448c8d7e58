# A reading member could not make a first repository

**How it showed.** A user without repositories, who only reads in an organisation, got a 403 for her creation from the cut-in on.

**Found by.** A test of rights during a migration.

**Cause.** Nothing told her token from a read-only one, so it was stored as that, and the guess refused her.

**Fix.** Until the start, the hub judges the creation, [as it does her writes](writer_by_a_grant_is_refused_from_the_cut_in.md). Her first write has the token examined on that repository, and so does `verify`.

**Test.** `a_reading_member_makes_her_first_repository_and_keeps_it`.

**What remains.** After the start, repositories are made in Tessera and the hub has nothing to judge. If she has none by then, and `whoami` states no roles, she needs a new token.
