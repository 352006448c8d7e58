# Of two commits at once, a file took the place of a folder

**How it showed.** Before the switch, a commit of the file `runs` was on its way to a legacy hub that is real git, and
another commit made `runs/a`. Both succeeded, and `runs/a` was gone from the branch. It was still in the history.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [The gateway's look](push_deletes_a_folder.md) and the commit were two requests.

**Fix.** The gateway reads the branch's head, looks at that commit, and names it as the `parentCommit`, which is the hub's only condition.
After a 412 it looks again, and so refuses a commit that no longer fits. Once a commit has lost a race, those of one gateway queue for the
branch. A private repository's commits had such a parent already, and the two cases are now one (`hub/src/forwarded/conditional_commit.rs`).
The very first commit of a repository that the hub made empty has no head to name, and is [sent without a condition](first_commit_deletes_a_folder.md).
At first the added parent counted as the sender's own condition, and the overtaking tests showed that a switch and a deletion then brought a 503.

**Test.** `a_file_does_not_take_the_place_of_a_folder_that_is_made_meanwhile`. `many_commits_to_one_branch_at_once_all_get_their_turn` and
`a_stale_list_of_refs_does_not_keep_a_commit_from_its_branch` show that honest commits still get through.

**Cost.** Until the switch, each commit lists the hub's refs, so a push before the start makes eleven requests and not ten. A branch takes one
commit in three round trips to the hub. At first a commit that lost every race for two minutes got a 503.
[Now the gateways take turns](starved_push_deletes_a_folder.md), and that page has the measurements.
