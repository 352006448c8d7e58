# Purges in its source starved a duplicate (partly open)

**How it showed.** An owner uploaded and purged a file ten times a second. A duplicate of her 2,000 files, which otherwise took three seconds, got a 503 after two minutes.

**Found by.** A tester of the core.

**Cause.** After any purge the duplicate copied every root again, with a pin, a check and a transaction for each. That took long enough to meet the next.

**Fix.** A later round writes only the roots and the tombstones that the copy lacks (`hub/src/duplicate.rs`). It still needs a gap between purges in which to read the source's records once.

**Test.** `a_purge_in_the_source_makes_a_duplicate_copy_no_file_twice` in `lab/scenarios/tests/store/duplicates.rs`.
`known-issues/stuck/purges_starve_a_duplicate.py` shows what remains, and is expected to fail.

**Cost.** One more read for each 500 files. Not measured.
