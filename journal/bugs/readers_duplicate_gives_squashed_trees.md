# A reader's duplicate gave squashed trees

**Found by:** a test of git with real processes.

**How it showed:** A stranger duplicated a squashed repository, and fetched a dropped tree from his copy.

**Cause:** Every duplicate copied all of git's objects.

**Fix:** A reader's duplicate of a squashed repository copies only the objects that its refs reach (`catalog/src/git/copy_reached.rs`). One that a squash overtakes begins anew.

**Test:** `a_readers_duplicate_has_no_object_that_a_squash_has_dropped` in `lab/scenarios/tests/migration/git_squashes.rs`.

**Not mended:** duplicates that were made before. A copy still gets the catalog's own nodes, which no request can name.
