# `verify` gave one repository the commits of another, after an export

**Found by.** A test of exports, with real processes.

**How it showed.** A repository was renamed and published, and a private one took its old name. The export wrote that into the hub's original, and `verify` put those commits on a branch of the public one.

**Cause.** The export went by the name, and `verify` by the hub's `_id`.

**Fix.** While the nodes have the hub, an export refuses a destination that is the original of another repository here. If an earlier release has already written there, `verify` takes nothing in, and reports it as `denied`.

**Test.** `nothing_of_a_namesake_reaches_a_renamed_repository_through_its_original`.

**Cost.** Two more requests for each repository.
