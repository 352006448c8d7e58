# Another commit with the same title hid a file that had come back (open before the switch)

**How it showed.** A purged file was uploaded again. Before its bytes arrived, another commit with the library's default title landed, and a reader took a snapshot.
The owner was answered with that commit, so the reader never saw her file.

**Found by.** A tester who attacked the fix of [`returned_file_is_missing_from_snapshots`](returned_file_is_missing_from_snapshots.md).

**Cause.** Any new head with the commit's title was taken for its first try.

**Fix.** After the switch, the dates are compared all the same (`hub/src/idempotency.rs`). Before it, that was tried with a second of slack for the legacy hub's whole seconds,
and undone, since [an import then had a retry committed twice](import_makes_a_retry_commit_twice.md).

**Test.** `it_gets_one_although_a_commit_with_its_title_lands_before_its_bytes`. For what is left, `lab/scenarios/known-issues/wrong/same_title_hides_returned_file.py`, which is expected to fail.

**Cost.** In a repository that has had a purge, a retry can make a second, empty commit if the first try was dated by a clock that is behind, or if its repository was imported and switched in between.

**Closed.** [A purge now waits for the switch](../purge-after-the-switch.md), and that script has gone.
