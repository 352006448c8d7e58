# A prune took weights whose pointer release 0.4 had stored as an inline file

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** After a `git mv` under 0.4 and the upgrade, a prune destroyed weights that a clone of `main` had until then.

**Cause:** A commit never changes, so the catalog's tree still called the pointer an inline file, and a prune went by that.

**Fix:** A prune reads the inline files that have a pointer's length. One in a kept commit holds the file that it points to, and one in any commit keeps that file from counting as uncommitted.

**Test:** `an_inline_file_holds_the_file_that_its_text_points_to` in `crates/catalog/tests/catalog/outdated.rs`.

**Cost:** a prune that has something to take reads the kept commits' inline files of 114 to 1,023 bytes, a thousand at a time. If an upload seems uncommitted, it reads those of all commits. That was not timed.

**What remains:** the API still serves such a commit's file as the pointer's text. A file that only such pointers have ever named is never pruned, but can be purged.
