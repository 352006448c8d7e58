# A restore and a stale list of refs lost a commit

**How it showed.** A commit went through a gateway after a backup. After the restore, the legacy hub's reads were stale, and the repository switched without the commit.

**Found by.** A script that attacked the fix for [logged tags](restore_and_stale_list_lose_a_logged_tag.md).

**Cause.** Only a logged change made a switch doubt its listing, and commits are not logged.

**Fix.** After a restore, each repository's first attempt at a switch plans a new marker, and asks the hub to confirm each branch's head by refusing a commit.
The heads are recorded as acknowledged commits are, so no older listing passes (`hub-takeover/src/refs/after_restore.rs`). That deleted the search of the log for a reason to plan a marker.

**A wrong guess.** The marker alone was meant to do. But it proves only that one route has seen a later write. The script's replica listed the marker, and still showed the old head.

**Not chosen.** To log every commit would put a write to the cells into each forwarded push, for the sake of a restore that may never come.

**Test.** `a_stale_list_loses_no_commit_that_a_restore_has_forgotten` in `lab/scenarios/tests/migration/forgotten.rs`.

**Cost.** In a store that has ever been restored, each switch takes a second seal, makes and deletes a branch on the hub, and sends one refused commit for each branch. Not measured.
