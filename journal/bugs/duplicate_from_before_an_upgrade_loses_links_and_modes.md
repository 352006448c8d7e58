# A duplicate from before an upgrade lost links and modes

**Found by:** a test of the upgrade, with the programs of release 0.3.

**How it showed:** The source got git's objects, and its duplicate got twins.

**Cause:** A duplicate has no record of its source, so neither the workers, nor `verify`, nor git's guard knew that the hub had its commits.

**Fix:** A node finds the source by the first commit that both have, and fetches from the hub's copy of that. Git's first request does so, and so does `verify` before it releases the hub.

**Test:** `a_duplicate_gets_its_sources_objects_from_a_clone_or_from_verify` in `lab/scenarios/tests/migration/true_objects.rs`.

**What remains:** a duplicate gets twins if the hub is off already. A deleted source has [a page of its own](duplicate_of_a_deleted_source_gets_twins.md). [The design](../export-and-verdicts.md) has the options and the costs.
