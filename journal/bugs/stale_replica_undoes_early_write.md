# A hub that was stale on two routes undid a write from before the start

**How it showed.** A gateway acknowledged a commit to a side branch before `migrate start`. The hub then gave the branch's older head, both
in its list of refs and when asked for that branch alone. The repository switched with the branch rolled back.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Before the start, an owner may reset or delete a branch directly on the hub. Its answers are then the same as these, so no read
tells the two apart. A rename before the start weakened the check further: the new name inherited the commits, but not the refs that had them.

**Fix.** No replica answers a write. Where a listing lacks an early write to a branch, the worker sends a commit that the hub cannot make: it
deletes a file that is not there, and names an object that was never uploaded. With a made-up `parentCommit` it must get a 412, and with the
listed head a complaint about its files. Only then is the listing believed. A branch is believed to be gone only if that commit is refused
for its branch. Otherwise the repository waits with `went-backwards`. A commit now also keeps its refs through a rename.
Holding every early write against the hub would have stopped each repository whose owner had honestly reset a branch.
[Tags have a test of their own](stale_replica_drops_early_tag.md).

**Test.** `a_hub_that_is_stale_on_every_route_undoes_no_early_write_to_a_branch` and `a_rename_does_not_let_a_stale_listing_undo_an_early_commit`.
`direct_writes_before_the_start_may_undo_those_of_gateways` shows that the truth is still accepted. `models/switch.pml` already took the second
answer to be true, which now holds.

**Cost.** One or two refused commits on the hub for each branch that disagrees with an early write, and one in each pass for a branch that
gateways deleted and made again before the start. On a hub that checks a commit's files before its parent, or that refuses the operator's
commits, an honest reset needs a waiver. This was not measured, and only the stand-in hubs have been tried.
