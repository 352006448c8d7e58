# A new pack was never read back

**How it showed.** A bucket answered 200 to a PUT and kept nothing, half, or a changed bit. The upload was acknowledged, and
nobody could read the file.

**Found by.** The review of 89b5310.

**Cause.** Only an object that replaced another was read back.

**Fix.** Every object of a pack is compared with the bytes that were sent, in ranges of about 2 MiB, before any record may name it
(`store/src/publish.rs`). One that differs is discarded, and the pack is stored again. No setting turns this off.

**Test.** `a_new_pack_that_its_cell_did_not_keep_is_stored_again`.

**Cost.** One byte is read for each that is stored, and every push waits for one more round trip to the object store at least.
Time was not measured.
