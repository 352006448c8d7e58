# A plain token acted for whoever registered its name on the hub

**Found by.** A reading of the known issues.

**How it showed.** `token create dan` was followed by somebody else's registering `dan` on the hub. The token could read and delete that one's repositories.

**Cause.** Such a user was neither local nor shared.

**Fix.** While the store has a legacy hub, a new user whom that hub is not known to have is local. The command says so, and names `--same-accounts`.

**Test.** `a_plain_token_acts_for_its_namesake_on_the_hub_only_on_the_operators_word`, which replaces the test that asked for the hole.

**Rejected.** To demand a flag would stop every script that makes tokens.

**What remains.** Users who were made earlier stay as they are, since nothing says which were meant to be shared.
