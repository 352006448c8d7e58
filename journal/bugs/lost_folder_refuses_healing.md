# A folder that is lost under a running node takes no object until a restart

**How it showed.** `objects/8f/` was removed. `check` named a file, and uploading it again got a 503, as did any new pack that belonged in that folder.

**Found by.** A tester of the core.

**Cause.** The embedded bucket remembered for ever which folders it had made.

**Fix.** A write that misses a folder forgets them all, makes its staging folder again if that has gone, and tries once more (`objects/src/directory.rs`).
It does so only if the store's own folder is still the one that was opened, so no object is written in the place of an unmounted disk.

**Test.** `folders_that_are_lost_under_a_writer_are_made_again` and `nothing_is_stored_in_the_place_of_an_unmounted_disk` in `crates/objects/tests/buckets.rs`.

**Cost.** One more open file for each embedded cell.
