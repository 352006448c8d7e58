# A squash dropped links and modes

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** A squash of a head that release 0.3 had made turned links into plain files, and dropped modes and submodules.

**Cause:** The head had no tree in git yet, and the new commit has no parent to take one from.

**Fix:** A squash first does for its branch what a fetch does: it gets the hub's objects, and makes the twins.

**Test:** `a_squash_keeps_the_links_of_a_head_that_has_no_objects_yet` in `lab/scenarios/tests/migration/true_objects.rs`.

**Cost:** one more reading of the refs. The first squash of such a history takes as long as its first clone, and is refused when that would be: while the legacy hub is silent and may have objects to give.
