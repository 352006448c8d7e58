# One false answer let a file take the place of a folder

**How it showed.** Before the switch, a commit of the file `runs` replaced the folder of that name on a git hub, in two ways. The hub gave one empty
answer, to `paths-info` or to the listing of that folder. Or the commit named its own `parentCommit`, and the branch seemed to stand elsewhere when
the gateway looked: because two routes were stale, or because it was made anew at that parent a moment later.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [The look](push_deletes_a_folder.md) believed one answer that nothing was in the way. And it was always at the head that the hub showed,
although a commit with a parent of its own can land only on that parent.

**Fix.** The gateway looks twice, and whatever either look shows is in the way. As for an import, the second look is by another route if the whole
tree fits in one page, and is a repetition if not. So in a large tree two false answers can still hide a folder. A folder that is listed as empty is
in the way too. A parent that is not the head is looked up in the log, and the commit is checked against that.

**Test.** `one_route_that_hides_a_folder_does_not_get_it_replaced` and `a_commit_is_checked_against_the_parent_that_its_sender_names`.

**Cost.** Each attempt at a commit asks for the first page of the tree, so a push before the start makes twelve requests and not eleven. In a small tree
that adds no round trip. In a large one it adds the second `paths-info`, which is 10 ms in the simulation, and the limit in
`pushes_and_migrated_files_keep_to_their_calls` was raised by as much. A commit whose parent is not the head makes one more request.
While the hub's route for trees hangs, each commit waits a minute for it, and then lands. It waits out that route's `Retry-After` too.

**Two false answers.** In a large tree, the second look now also asks for a file that the first page has just listed, and an answer without it is not believed. The commit is held until the hub recovers. That costs no request (`a_folder_of_a_large_tree_is_not_replaced_while_every_look_finds_nothing`).
A hub that twice leaves out just the folder still gets it replaced.
