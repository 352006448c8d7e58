# A slow answer of the legacy hub hid a file that its branch had at every moment

**How it showed.** While the hub's answer about `main` was on its way, the owner replaced `model.bin` and purged the old version. A HEAD got a 404, and a listing lacked the path.

**Found by.** A tester of the core.

**Cause.** The old answer was joined to the new tombstone, as [after the switch](listing_omits_replaced_file.md).

**Fix.** An answer that hides a file stands only if this node had seen that tombstone before it asked, or else if the revision still means that commit.
Otherwise the hub is asked anew (`hub/src/forwarded/hiding.rs`).

**Test.** `a_file_that_is_replaced_and_purged_while_the_legacy_hub_answers_is_found`.

**Cost.** A read that meets purged files reads their tombstones again. The first one on each gateway asks the hub once more, and a `paths-info` of such a file asks it twice more. A listing waits, for two minutes at most, while each try
sees its branch move and loses another of its own files to a purge. Not measured.
