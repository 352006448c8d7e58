# A pruned commit downloaded without its weights

**How it showed.** A prune took an old checkpoint, and its owner later tagged that commit as a release. The tag got a 200, and `snapshot_download` and `tessera pull` succeeded with only the small files.

**Found by.** A tester who used the real programs as a trainer would.

**Cause.** A prune left the tombstone of a purge, and a purged file is left out of every listing.

**Fix.** A tombstone says which of the two made it. A pruned file stays listed, its download fails, and a tag of its commit is refused (`catalog/src/pruned.rs`). [The options](../exact-removals.md#a-pruned-file).

**Test.** `lab/scenarios/tests/collection/removals.rs`, and `a_tag_that_does_not_depend_on_prunes_is_caught`. `models/prune.pml` has `BUG_TAG_IGNORES_PRUNES`.

**Cost.** A listing that meets an absent large file reads its tombstone. A new tag walks its tree, in a repository that has been pruned. Not timed.
