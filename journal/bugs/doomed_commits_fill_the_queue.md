# Commits that could only be refused held up a branch's queue

**How it showed.** On a machine whose disk was saturated, torture without faults failed (seed 2413113138): seven forwarded commits had no
answer within 30 s. Each turn took about three seconds, and many went to commits that then got a 412.

**Found by.** The torture test.

**Cause.** A commit with its own `parentCommit` [took a turn](starved_push_deletes_a_folder.md) like any other, with two writes to the
metadata. Whatever landed ahead of it made its parent stale.

**Fix.** It waits only for the end of the turn that is under way, so that it cannot starve that commit, and takes none itself. Commits
without a parent still go one at a time, so a slow enough disk can still keep a crowd of them waiting.

**Test.** `a_commit_with_its_own_parent_waits_for_one_turn_and_holds_nobody_up` tests the new wait. The slow disk was not made again.

**Cost.** Each such commit reads the queue's record every 20 ms while it waits, which only one commit of a gateway used to do. Not measured.
