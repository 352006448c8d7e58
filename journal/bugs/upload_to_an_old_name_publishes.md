# An upload to a private repository's old name was public

**Found by.** A reading of the known issues.

**How it showed.** After a rename, `hf upload` to the old name made a new, public repository.

**Cause.** It creates its repository first, and an old name may be used again.

**Fix.** A public creation gets a 409 while the name leads to a private repository. It first had to be one that the caller could see, which let a token that is limited to the old name publish (`limited_token_publishes_at_an_old_name`). The library takes that for "exists", and its upload follows the redirect.

**Test.** `a_private_repositorys_old_name_is_not_made_public`.

**Rejected.** A 409 for every old name would leave no way to use one again. To make the new one private in silence would overrule a plain `private=False`, which old libraries always send.

**What remains.** Before `migrate start` the hub makes repositories, by its own rules.
