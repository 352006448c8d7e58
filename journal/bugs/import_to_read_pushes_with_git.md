# A token that was imported with `ORG:read` pushes with git

**How it showed.** It did not. Its commits were refused, but a passed write carried it to the hub, which let it write.

**Found by.** A reading of the code, while the judging of cookies was removed.

**Cause.** A passed request was held against the token's scope and its user's limits. This limit is in neither.

**Fix.** A passed write reads the token's ceiling.

**Test.** `a_token_that_was_imported_to_read_in_an_organisation_does_not_push_there`.

**Cost.** One read for each passed write with a token.
