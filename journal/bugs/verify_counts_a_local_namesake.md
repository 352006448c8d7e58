# `verify` did not list an owner of the hub's if a local account of that name had a token

**How it showed.** `dan` was made here, and was later registered on the legacy hub. Nobody could have written in the hub's `dan/m` with the hub off, but `verify` did not list `dan`.

**Found by.** A tester of the fixes.

**Cause.** [The list](verify_overlooks_owner_who_cannot_write.md) took the two accounts for one.

**Fix.** A local account's token does not count if the hub's account of that name has a repository.

**Test.** `verify_does_not_take_a_local_token_for_that_of_its_namesake_on_the_hub`.

**Cost.** `verify` reads a local account's repositories for each of its tokens. That was not measured.
