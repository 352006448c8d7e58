# Two disks that had lost their last writes vouched for each other

**Found by.** The models, which had it as a stated limit.

**How it showed.** After a loss of power with lying caches, two holders denied a pack that the third, which was away, still had.

**Cause.** Two complete holders that had proved their age were always believed.

**Fix.** A comparison needs every holder, or one whose copy counts. While a holder is away, a read reports an outage and not an absence if both deniers await a comparison. See [evidence for copies](../evidence-for-copies.md).

**Test.** `two_disks_that_have_restarted_do_not_vouch_for_each_other`, `two_disks_that_have_restarted_prove_no_absence_while_the_third_is_away`.

**What is left.** If the third stays away for `repair_after`, the volume is repaired from the two, and the pack is absent until the third returns. That disk is never told to erase it, and offers it on its return. Waiting for an operator instead would hold up the repair after every loss of power that one disk does not survive.
The logs' disks are now compared within ten seconds of a restart, where it took five minutes. For that long one of them can still hide an entry.
