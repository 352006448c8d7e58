# A gateway went on naming the root that a file had before its purge

**How it showed.** A file was purged through one gateway, and came back inline. Another listed the tree, and from then on named the old Xet hash, for which every other gateway gave a 404.

**Found by.** A tester of the core.

**Cause.** A resolve renewed its cached root if the file's hash was cached under the present version of the repository's purges. But a listing caches hashes too, and reads no root into that cache.

**Fix.** A resolve renews only a root that a resolve has read under that version (`hub/src/download_cache.rs`).

**Test.** `a_listing_does_not_make_a_gateway_trust_a_root_from_before_a_purge` in `lab/scenarios/tests/store/deletions.rs`.

**Cost.** One more cache, of 50,000 small entries.
