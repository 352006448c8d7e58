# The salvage of a copy from before an upgrade can give a limited token the repository

**How it showed.** The legacy hub refused a token in one private repository, which `whoami` did not say. 89b5310 copied that with `--no-switch`. The store was upgraded, the token was shown again at once,
and `verify` passed. The hub then lost the repository, and after its salvage the token read it.

**Found by.** A tester of upgrades.

**Cause.** Earlier releases did not keep the text of such a token, so [it cannot be tried](hashed_token_outlives_revocation.md). This release keeps it when it next examines the token, which is on its first use
after `--legacy-token-lifetime`, 30 seconds by default. A use before then does not count. With a pause of 31 seconds before the token is shown again, the limit is found, and outlasts the salvage.

**What was tried.** [`verify` now tries the tokens on a copy that waits](rehearsal_misses_blocks.md). That finds a limit of any token whose text is kept, but the case above still shows.
To withhold every salvaged repository from tokens that cannot be tried was not built, since it would shut out all honest tokens that have been idle since the upgrade. `verify` names them, to be imported whole or revoked.

**Test.** `lab/scenarios/known-issues/security/upgraded_salvage_widens_token.py`, which needs a binary of version 0.1, and is expected to fail.
`a_limit_that_the_copys_worker_did_not_find_outlasts_a_salvage` tests the part that is fixed.

**Cost.** None.

**Fixed later.** A salvage gives [only what the operator grants](../grants-after-a-salvage.md). A scenario has replaced the script.
