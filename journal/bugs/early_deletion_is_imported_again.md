# A tag that was deleted before the start was imported from a stale list

**How it showed.** The simulation's `lies` story failed on 89b5310 with the seeds 517605092480 and 613149100110. The true list then lacked
an imported ref, so the repository never switched. Under a seal, the same stale list brought the deleted ref back for good.

**Found by.** The simulation.

**Cause.** A deletion from before the start was not held against a listing, since a direct client may have made the ref again.

**Fix.** If a listing has such a ref, the hub is asked for it by another route, [as for other early writes](false_refs_pass_the_switch.md).
If that route lacks it, the listing is not imported.

**Test.** `a_listing_that_lacks_a_write_from_before_the_start_blocks_the_switch`, in its case of a deletion.

**Cost.** One request to the hub for each early deletion of a ref that is listed and not yet imported. This was not measured.
