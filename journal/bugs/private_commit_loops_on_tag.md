# A tag made a gateway send one commit thousands of times

**How it showed.** On a hub that takes a name for the tag, as git does, a commit to a private branch with a tag's name got a 412 from the hub.
The gateway sent it again for two minutes, and then failed.

**Found by.** The review of 89b5310.

**Cause.** The gateway gave the commit a `parentCommit`, which it had asked for by the bare name. That was the tag's commit.

**Fix.** The head comes from the list of refs, which tells branches from tags. If the hub refuses that head, the branch is asked for alone, by
its full name. A head that has been refused before is tried again only after a longer pause.

**Test.** `a_commit_reaches_a_private_branch_that_a_tag_hides`.

**Cost.** None beyond that of [naming a parent in every commit](racing_push_deletes_a_folder.md).
