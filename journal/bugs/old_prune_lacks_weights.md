# An upgraded store kept the faults of 0.3's prunes

**Found by.** Reading the guide to upgrades.

**How it showed.** A commit that 0.3 had pruned downloaded with success and without its weights, until somebody pruned again. That prune then also listed the path and hash of a file that 0.3 had purged by its hash.

**Cause.** A tombstone of 0.3 does not say what made it.

**Fix.** At format level six, the nodes look those files up in the audit log, which has every purge and prune with its hashes, and restate the tombstones (`pruning/src/upgrade.rs`).
The last entry under the repository's own name decides. Without any it may be a renamed one or a duplicate, and all entries of that file must agree.

**Test.** `an_upgrade_shows_what_an_earlier_release_pruned_and_never_what_it_purged`.

**Cost.** Once, a scan of all tombstones. A store that has old ones also reads its audit log twice.

**What is left.** A removal whose entry a restore by 0.3 forgot, or on which entries disagree, is still left to the next prune. What a prune by 0.4 has already listed stays listed, until it is purged again.
