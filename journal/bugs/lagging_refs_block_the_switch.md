# A list of refs that lagged by 30 s blocked a switch

**Found by.** A test of the markers, with a proxy and steady comments.

**How it showed.** On a hub without git, the repository stayed blocked as `went-backwards`.

**Cause.** The worker gave its marker 20 s to be listed, since the hold on passed writes lasted 25 s. Each later comment needed a new marker.

**Fix.** A hold is now [renewed](../quiet-seals.md), and a marker gets 60 s.

**Test.** The script held. `writes_are_held_for_as_long_as_the_worker_needs` shows the renewal. No test waits out the longer lag.

**Cost.** Where the list is stale for good, each attempt holds passed writes for 60 s before `status` names that.
