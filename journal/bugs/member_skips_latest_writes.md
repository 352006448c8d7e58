# A member that had skipped the latest writes passed the comparison

**How it showed.** A stopped member's index of applied entries was a little too high. It skipped the writes that it had missed, applied
later entries, and was found sound.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The guard compared hashes up to the member's own revision, and up to there the records were the same.

**Fix.** It also asks the two members for their revisions in turn, through the log. If the revision ever falls, they differ.

**Test.** `the_guard_replaces_a_member_that_has_skipped_the_latest_writes`.

**Cost.** Two more empty writes in each comparison, and two more hashes before a member is outvoted. No format changed.
