# A refused first commit left an empty one

**How it showed.** A first commit that the hub refused left its repository with a commit, which then rejected its owner's `git push`.

**Found by.** An attack on a recent fix.

**Cause.** An [empty commit](first_commit_deletes_a_folder.md) was made first, to give the real one a parent. No route takes a commit back.

**Fix.** From `migrate start` on, that commit is not made. All writes to an empty repository take turns instead, in one queue whichever branch they make, and git's pushes and other passed writes join it.
A first commit looks at the branch again once it has its turn.

**Test.** `after_the_start_a_first_commit_that_the_hub_refuses_leaves_no_commit` and `a_first_push_waits_for_a_first_commit_that_is_on_its_way`.

**Cost.** Each passed write asks the hub once whether its repository is empty.

**What remains.** Before `migrate start`, a first commit still gets the empty one, which stays if the hub then refuses it. Without it, a commit can [replace a folder that is pushed directly](first_commit_deletes_a_folder.md).
When we removed it for private repositories too, `nor_does_a_private_commit_to_a_branch_that_does_not_exist` failed: with no parent, the bytes land in a public namesake if the repository is deleted and made again directly meanwhile.
The parent is the hub's only condition, and no route takes a commit back, so one of the two harms must stay. A forced push mends this one, and nothing mends a leak.
