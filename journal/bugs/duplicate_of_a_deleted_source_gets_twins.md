# A duplicate of a deleted source got twins

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** A duplicate from release 0.3 lost its ids, links and modes if its source's name had been used again, or the source had been collected.

**Cause:** Sources were sought only among the current records of names, by their stored commits.

**Fix:** They are also sought among migration's own records, which stay for ever. If none has the duplicate's first commit, the hub is asked about each whose commits are no longer stored.

**Test:** `a_duplicate_finds_a_source_whose_name_was_used_again` in `lab/scenarios/tests/migration/true_objects.rs`.

**Cost:** such a duplicate takes a few requests for each migrated repository that has been deleted and collected, until it has objects or twins. That was not timed.

**What remains:** the annotated tags of a collected source become plain tags in its duplicate.
