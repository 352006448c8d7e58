# A stale replica made the library skip a commit, and report success

**How it showed.** Before the switch, a file was A and then B, and the legacy hub's reads still showed A. Releases 0.36 and 2.9 of huggingface_hub committed A and reported success. The file stayed B.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Preupload passed on the replica's `oid`. From 0.24 on, the library then sends no commit, so the [check of the head](stale_replica_calls_commit_unchanged.md) was never reached.

**Fix.** While the legacy hub has authority, those releases are given no `oid` (`gateway/src/api/commit.rs`). They send their commit, which is left out only if the hub confirms its head.

A copy [was left out in the same way](stale_replica_skips_a_copy.md).

**Test.** `the_library_is_not_given_a_replicas_word_on_what_a_branch_has` in `lab/scenarios/tests/migration/commits.rs`.

**Cost.** Before the switch, the library sends its unchanged inline files again. A commit of releases 0.24 to 1.8 is now compared with its branch too, which before the switch
takes two more requests to the legacy hub, or four if nothing changes. Not measured.
