# A restore and a stale list of refs lost a logged tag

**How it showed.** A tag was made through a gateway after a backup. After the restore, the legacy hub's list of refs was stale, and the repository switched without the tag. `verify` kept it only as a branch.

**Found by.** A test of [the log of forgotten writes](../forgotten-writes.md).

**Cause.** The log was read only to excuse a difference from a record. A ref that had no record could not differ from one.

**Fix.** If the log has a creation or deletion that the metadata has forgotten, the switch plans a marker, and so needs a list that is newer than the restore (`hub-takeover/src/refs/after_restore.rs`).
The marker's rule is unchanged (`models/passed.pml`); no model has this reason for planning one.
To demand the logged ref itself would block an honest hub: entries have no order, and a write with an unknown outcome has one too.

Every switch after a restore now plans a marker of its own, since [commits were lost in the same way](restore_and_stale_list_lose_a_commit.md).

**Test.** `a_stale_list_loses_no_tag_that_a_restore_has_forgotten` in `lab/scenarios/tests/migration/forgotten.rs`.

**Cost.** Such a switch takes a second seal, and makes and deletes a branch on the hub. If the hub refuses that, or does not list it within 20 seconds, the switch is blocked as `went-backwards`.
