# After an upgrade, a squash still needed a hub without git

**Found by.** A test of our own fixes, with real processes.

**How it showed.** If 0.4 had made every switch, or the hub answered 401 to everything, a squash got a 409 while the hub was away.

**Cause.** Only imports recorded [that the hub has no git](squash_needs_the_legacy_hub.md), and a hub that rejects the operator counted as one that can be asked.

**Fix.** A worker asks about a few switched repositories if there is no record. A hub that never had git is asked again only if it admits the operator.

**Test.** `nor_is_it_if_an_earlier_release_made_the_switch_and_it_now_refuses_everybody`.
