# A fetch just after an upgrade replaced the hub's history

**Found by:** a test of the upgrade, with the programs of release 0.3.

**How it showed:** One `git fetch` between the upgrade and the workers' import gave a repository made-up commits for good: other ids, and no links or modes.

**Cause:** Git made twins once the hub was released, and the verdict of 0.3 counted, although that release had kept no objects.

**Fix:** A verdict records its format level, and counts only at that level. Without one, git's request fetches the objects from the hub, or is refused. A worker withdraws an older verdict once it sees that the hub is on. The same goes for a legacy bucket. A 5xx on git's route no longer counts as "this hub has no git".

**Test:** `an_earlier_levels_verdict_allows_no_twin_and_ends_while_the_hub_is_on` in `lab/scenarios/tests/migration/true_objects.rs`. `an_earlier_levels_verdict_stands_if_the_hub_is_off` has the honest case, and `an_earlier_releases_verdict_is_withdrawn_while_the_server_is_on` the bucket.

**A first fix** did not repeat that request, so one 503 failed `verify`. `everything_survives_a_legacy_hub_with_short_pages_errors_and_restarts` showed it.

**What remains:** twins that release 0.4 has made stay, since clones have them by now. [The design](../export-and-verdicts.md) has the options and the costs.
