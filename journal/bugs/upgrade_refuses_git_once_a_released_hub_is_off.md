# An upgrade refused git once a released hub was off

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** Release 0.4 had verified a hub without git, which was then turned off. After the upgrade, nodes that still had the `legacy` setting refused every first clone.

**Cause:** No older verdict allowed twins, although one of 0.4 had asked for the objects of every ref.

**Fix:** While the hub is silent, a history gets twins if 0.4 wrote the last round, that round was whole and has ended, and the hub gave no objects for any of the history's refs. Only the length of the round's record shows which release wrote it.

**Test:** `a_silent_hub_allows_twins_only_if_its_verdict_asked_for_git` in `lab/scenarios/tests/migration/true_objects.rs`.

**Not chosen:** trusting a verdict of 0.4 for every commit. That release did not fetch the objects of duplicates or of rescued commits, so a restart of the hub would give those twins. Records' versions have no order, and the record of the hub's trial is not always written, so neither can date a verdict.

**What remains:** if the hub had git, commits without objects are refused until the setting is removed, as the refusal says. A round that 0.4 began beside workers of 0.3 may pass for 0.4's. That matters only if no worker has fetched the objects since, and the hub is silent from the upgrade until git asks.
