# A late annotated tag published a squashed history

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** Somebody tagged an exported commit on the hub, the owner squashed it away here, and `verify` gave it a public branch.

**Cause:** The hub listed the tag by its own id, which Tessera did not know. The guard against squashed histories looked only below newly imported commits, and there was none.

**Fix:** The guard judges the head too, so it covers every branch that `verify` makes.

**Test:** `a_late_annotated_tag_brings_back_nothing_that_was_squashed` in `lab/scenarios/tests/migration/export.rs`.
