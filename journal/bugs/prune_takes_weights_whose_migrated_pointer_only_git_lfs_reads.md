# A prune took weights whose pointer the legacy hub listed as an inline file

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** `prune --uncommitted` purged weights from the head of a migrated `main`, and every clone failed.

**Cause:** The import keeps the hub's listing, so that the API answers as before. Git-lfs accepts more pointers than the hub does.

**Fix:** The same as for [pointers that release 0.4 misjudged](prune_takes_weights_that_the_last_release_misjudged.md).

**Test:** `an_inline_file_holds_the_file_that_its_text_points_to` in `crates/catalog/tests/catalog/outdated.rs`.
