# A commit that loses a race leaves its inline files, and they fill the quota

**How it showed.** Eight commits of 500 KB named the same parent. Seven got a 412, and the account's use rose by 4 MB.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A commit was rehearsed, gave its inline files their roots, and then moved its branch. If another write got in between and made it unsound, the files stayed.
The loser could not delete them, because another commit might have come to rely on one.

**Fix.** No inline file gets a root while its commit can still be refused. It is stored and pinned (`store/src/unrooted.rs`), and up to 62 get their roots in the transaction that
moves the branch. A commit with more writes the first 62 on its own conditions, together with a claim to go next, and the rest on condition of that claim. Other commits to the branch, its
deletion and every purge in the repository wait for the claim, and are made on condition that there is none (`store/src/commit_priority.rs`, `models/claim.pml`). Files that had to be stored early, for want
of disk, are only pinned too. A commit whose [gateway dies](broken_off_commit_leaves_files.md) between those transactions still leaves files.

**Test.** `a_commit_that_loses_a_race_takes_no_room`, `nothing_refuses_a_commit_that_has_begun_to_give_its_files_their_roots` and
`a_commit_that_stalls_after_taking_room_holds_nobody_up_and_is_not_called_refused`.

**Cost.** A commit with over 62 new inline files applies its changes once more, and those writes wait for it, for 20 s if its node has died. A commit keeps up to 2 KiB of each inline file in memory until
it ends. The inline files of one commit are deduplicated against each other only while they are written at the same time. There is a new table. Nodes of earlier releases do not always wait
for a claim. None of this was measured.
