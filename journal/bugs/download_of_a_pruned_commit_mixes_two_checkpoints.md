# The download of a pruned commit mixed two checkpoints

**Found by:** a test of prunes and squashes, with real processes and clients.

**How it showed:** A download of a pruned commit into a folder succeeded, and left its config beside newer weights.

**Cause:** As in [the older cached file](blocked_or_pruned_file_gives_an_older_cached_one.md). With `local_dir`, the library keeps whatever file is there.

**Fix:** The same.

**Test:** `the_library_passes_off_no_other_version_as_a_pruned_or_blocked_file_or_its_tag` in `lab/scenarios/tests/collection/removals.rs`.
