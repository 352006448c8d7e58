# A duplicate lacked a file that its source had at every moment

**How it showed.** While a repository was duplicated, its owner replaced `model.bin` and purged the old version. The duplicate got a 200, and its `main` had neither version.

**Found by.** A tester of the core.

**Cause.** The refs were read once, at the start. A purge made the duplicate copy the roots and the tombstones again, but not the refs. So old refs met new tombstones.

**Fix.** The version of the source's purges is read before its refs, and must still stand when the roots have been copied. Otherwise the copy goes on from the present refs (`hub/src/duplicate.rs`).
Files that have been read back are not read again, so the time in which a purge costs another round is about as short as before.

**Test.** `a_file_that_is_replaced_and_purged_meanwhile_is_copied_in_its_new_version` in `lab/scenarios/tests/store/duplicates.rs`.

**Cost.** One more read. A round after a purge also lists the refs and the commits again. Not measured.
