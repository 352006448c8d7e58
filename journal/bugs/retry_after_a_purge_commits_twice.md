# After any purge, a retried commit was made twice before the switch

**How it showed.** The reply to `upload_folder` was lost, and its retry made a second, empty commit.

**Found by.** A tester who attacked the fix of [`returned_file_is_missing_from_snapshots`](returned_file_is_missing_from_snapshots.md).

**Cause.** The legacy hub's dates are whole seconds, so a file seemed younger than its own commit, as one does that has come back.

**Fix.** Before the switch, a new head with the commit's title is [taken for its first try](same_title_hides_returned_file.md) (`hub/src/idempotency.rs`).

**Test.** `it_is_made_once_before_the_switch_although_another_file_was_purged`.

**Cost.** None.
