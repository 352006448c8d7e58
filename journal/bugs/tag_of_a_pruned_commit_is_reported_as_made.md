# The tag of a pruned commit was reported as made

**Found by:** a test of prunes and squashes, with real processes and clients.

**How it showed:** `create_tag(exist_ok=True)` returned, there was no tag, and the next prune took the rest of that commit.

**Cause:** The refusal was a 409, which the library takes for a tag that exists.

**Fix:** It is a 422 with the code `Pruned`.

**Test:** `the_library_passes_off_no_other_version_as_a_pruned_or_blocked_file_or_its_tag` in `lab/scenarios/tests/collection/removals.rs`.
