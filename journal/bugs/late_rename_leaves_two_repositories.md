# A slow rename across the switch left a repository under each name

**Found by.** A reading of the code.

**How it showed.** The legacy hub took over ten seconds for a rename. The old name switched meanwhile, the sender got a 503, and the new name was migrated too.

**Cause.** A switch waits ten seconds for any note, and then takes its gateway for dead.

**Fix.** While the hub has not answered a rename, its gateway renews a second note. A switch that has waited for notes gives up its attempt while that one stands.

**Test.** `a_switch_does_not_outwait_a_rename_that_the_hub_is_slow_to_make`.

**What remains.** A rename that lands late after its gateway has died or given up.
