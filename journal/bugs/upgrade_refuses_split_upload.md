# A Xet upload that is split across versions got a 400

**How it showed.** During an upgrade from version 0.1, an upload that got its offers or sent its packs through one version had its shard refused by
the other. Nothing was acknowledged, and the client's next run succeeds.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Version 0.1 offers whole packs and grants them, which showed what other tenants hold. Later versions offer excerpts, and do not count its
grants. Neither can make sense of the other's offers.

**Fix.** An upload that began on version 0.1 ends on this release (`store/src/chunked/first_release.rs`). A grant of 0.1 counts if the same upload has a pin of that pack, so it shows nothing
that 0.1 has not just shown, and ends with the upload. Such chunks are read back first.

**What remains, and why.** A shard that reaches a node of version 0.1 is refused if it names what this release has offered or received. That node cannot be changed, and accepts only
its own grants of real packs. To give those for offers would bring the leak back. To give them for packs that were sent would not, but it would double the grants of every store for good,
and save only uploads that use no offer. That has not been tried. So the balancer must [send no client back to it](../../docs/upgrading.md). What a client remembers
from an earlier upload is not honoured either, but this release gives it another memory.

**Test.** `what_version_0_1_promised_to_an_upload_holds_for_that_upload_and_no_other` writes the records that 0.1 wrote. What remains is shown by the script
`upgrade_refuses_split_upload`, which needs a binary of that version and is expected to fail.

**Cost.** A shard that is about to be refused for want of a grant reads its grants twice more.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
