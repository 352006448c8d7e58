# A stale or empty list of refs passed the switch

**How it showed.** Only the hub's list of refs was false. A repository switched with no `main`, with an older one, without a tag, or with a
side branch rolled back. The simulation's `lies` story failed so on 89b5310 with the seeds 5341071264 and 1071571217980.

**Found by.** The review of 89b5310.

**Cause.** The switch asked only whether the head that the hub describes was *stored*, which a tag or another worker's pass can bring about.
It skipped even that after a false denial. And the record of a write from before the start counted only for `main`, since direct clients
may undo such a write.

**Fix.** The described head must be reached by `main`, or by another branch if a second route agrees that `main` lacks it. Where a listing
lacks a write from before the start, the hub is asked for that one ref. If that answer has the write, the listing is false, and the
repository waits with `went-backwards`. If both routes lack it, somebody undid it directly. A hub that is stale on both routes at once
[takes a write to find out](stale_replica_undoes_early_write.md).

**Test.** `a_listing_that_lacks_a_write_from_before_the_start_blocks_the_switch` and
`a_listing_with_a_stale_main_blocks_the_switch_although_its_head_is_stored`. `direct_writes_before_the_start_may_undo_those_of_gateways`
shows that the truth is still accepted. `models/switch.pml` has the rule, and `BUG_EARLY_WRITE_IGNORED` removes it.

**Cost.** One request to the hub for each ref that disagrees with an early write, and one more under the seal if the default branch is not
`main`. This was not measured.
