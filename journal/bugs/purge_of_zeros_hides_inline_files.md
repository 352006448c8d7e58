# A purge of the hash that is all zeros hid every inline file until the switch

**How it showed.** Before the switch, an owner purged 64 zeros, which no file has as its hash. Every inline file of the repository then got a 404, although the tree listed it.

**Found by.** A tester of the operator's tools.

**Cause.** The legacy hub gives no SHA-256 for an inline file, so its ticket has zeros there. The download found a tombstone under those.

**Fix.** A tombstone for that hash hides nothing (`hub/src/download_cache.rs`). The file's own tombstone is still looked for, once its bytes have been read.

**Test.** `a_purge_of_the_hash_that_is_all_zeros_hides_no_inline_file`.

**Cost.** None.
