# An import lost a blob of a tree that had a name twice

**How it showed.** `verify` released the hub, and the repository could never be cloned.

**Found by.** A test of migrations with odd histories.

**Cause.** The import took the catalog's file at that path for both entries, without comparing its blob's id.

**Fix.** It always compares, and stores the other blob from the pack.

**Test.** `a_tree_that_has_a_name_twice_keeps_both_blobs`.

**Not mended.** A store that has imported such a tree lacks the blob. `tessera check` names it.
