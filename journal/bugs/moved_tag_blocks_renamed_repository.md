# A tag that was moved through a gateway blocked a renamed repository

**How it showed.** Before the start, Ada deleted a tag and made it again at a later commit, both through a gateway. She then renamed the repository on the legacy hub. It was blocked as `went-backwards` until that was waived.

**Found by.** A tester of the operator's tools.

**Cause.** The new copy inherited both places at which the tag had been seen, but not the record of its deletion. So it held the tag to both.

**Fix.** A place from which gateways have moved a tag is not carried over, though its commit is (`migration/src/rename.rs`). The records of deletions stay behind, since the new copy counts its own,
and one that arrived late would excuse a lost write. A tag that was deleted and not made again keeps its place, so that it is still [tested with a write](stale_replica_drops_early_tag.md).

**Test.** `a_tag_that_a_gateway_has_moved_is_owed_only_its_last_place_after_a_rename` in `lab/scenarios/tests/migration/backwards.rs`.

**Cost.** One more scan when a copy with tags is carried over. A tag that was deleted through a gateway and made again elsewhere on the hub directly, or under the new name, can still need a waiver after a rename.
