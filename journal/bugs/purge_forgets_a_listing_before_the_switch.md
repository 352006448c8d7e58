# A purge forgot a listing from before the switch

**How it showed.** A cleanup listed the large files before the switch, and chose an old checkpoint. That was then committed as `best.bin`, and the purge took it.

**Found by.** Reading the code. It was what remained of [`purge_takes_moved_bytes`](purge_takes_moved_bytes.md).

**Cause.** Nothing was recorded of a listing that the legacy hub answered.

**Fix.** It is recorded like any other. The hub is asked which branches and tags have the listed paths (`hub-takeover/src/forward/listed_uses.rs`).
To record only what was shown would have missed a revert, or refused the purge of every file that is in use.

**Later.** [A rename no longer forgets it](a_rename_before_the_switch_forgets_a_listing.md), and [only the refs are asked for](cleanup_takes_a_committed_checkpoint.md).

**Test.** `a_listing_from_before_the_switch_keeps_a_purge_from_bytes_that_gain_a_use`.

**Cost.** Each such page makes one request to the hub for the refs, one for each of their different heads, and the writes of a listing after the switch. Not timed.
Only 64 refs are looked at. If a later one has an object, or the hub fails, the purge of a file that is in use needs a new listing.
