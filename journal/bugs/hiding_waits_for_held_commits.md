# A change of visibility waited for a hub that held commits

**Found by.** An older script, which holds every commit to the hub.

**How it showed.** Before the switch, `PUT settings` hung for 90 s on a hub without git, and the repository stayed public meanwhile.

**Cause.** Every passed write was taken to move refs, and a branch's true head is learnt by a commit.

**Fix.** The API's route for settings moves none, and so reads none.

**Test.** `hiding_a_repository_sends_the_hub_no_commit_that_it_could_hold`.

**What remains.** The same change by a form of the hub's pages still waits.
