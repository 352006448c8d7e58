# A cleanup took a checkpoint that was committed after its listing

**How it showed.** A cleanup listed a trainer's upload that no commit named yet. The trainer committed it, and then the next checkpoint over it. The cleanup purged what it had seen as unused.

**Found by.** A lead of the fault runs, confirmed on the real programs.

**Cause.** A purge compared only the heads of branches and tags with what its token had been shown.

**Fix.** A listing records where the refs stood, and a purge searches the commits that came after (`catalog/src/listed_refs.rs`). That replaces the digests of each object's uses. [The options](../exact-removals.md#a-cleanup).

**Test.** `so_is_an_upload_that_was_committed_and_replaced_since_its_listing` and `so_are_bytes_that_a_commit_of_many_files_has_had_for_a_while`, with the control
`old_checkpoints_are_purged_by_a_listing_whatever_else_has_been_done_since`. `models/cleanup.pml` has five planted bugs.

**Cost.** Commits and tags do no more than before. A listing writes 28 bytes for each ref and each deleted branch, if they have moved. A purge after a ref has moved scans the commits once, and reads each new one.

**A first fix missed** a commit whose branch was deleted before the switch, as a tester showed. Nothing records such a head. So after a listing that the legacy hub answered, every commit that its refs did not reach counts as a later one.
If one is in fact older, the purge of its files needs a second listing. The test is `a_commit_stops_a_purge_although_its_branch_was_deleted_before_the_switch`.
