# Once the legacy hub was off, a copy that was set aside could not be dropped

**How it showed.** A repository was renamed before its switch, and `verify` passed with a note about its old copy. On nodes without `--legacy`, `migrate set-aside` and `drop` then refused to run,
and that copy went on counting against its owner's quota.

**Found by.** A tester of the operator's tools.

**Cause.** Those commands worked without a hub only in a store that had given it up before the start.

**Fix.** They work on any node without a hub, once the store is detached (`migration/src/attachment.rs`, `orphaned_copies.rs`).

**Test.** `a_copy_under_an_old_name_can_be_dropped_once_the_legacy_hub_is_off`.

**Cost.** None. Until it is dropped, such a copy still counts against the quota.
