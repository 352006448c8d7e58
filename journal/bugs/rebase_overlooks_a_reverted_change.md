# A rebased commit overlooked a change that was reverted

**How it showed.** One commit changed `b`, and the next put it back. A commit of `a` and `b` with an earlier parent and `rebase` then landed, where the documents promise a 412. It replaced only bytes that its sender had seen.

**Found by.** A check of every promise.

**Cause.** [The design](../rebased-commits.md) compared all paths at the parent and the head, but followed only one through the commits between.

**Fix.** Every path is compared in every commit. After the switch, a node of the tree that was already asked about the same paths is skipped, so a commit costs only the nodes that it changed.
To visit only the files of new nodes would have missed a file that was deleted and put back. Before the switch, each commit's one question now names all the paths.

**Test.** `a_commit_is_rebased_only_past_commits_to_other_paths` and `a_rebase_sees_each_of_its_paths_that_was_changed_and_put_back_in_a_large_tree`.

**Cost.** Before the switch, one request for each 500 paths and each commit in between, where it was one for each commit. Not measured.
