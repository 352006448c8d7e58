# A blocked or pruned file gave an older cached one

**Found by:** a test of prunes and squashes, with real processes and clients.

**How it showed:** `hf_hub_download` succeeded with an older version, if the branch's own was blocked or pruned.

**Cause:** The library takes every refusal of its HEAD for a lost connection, but for `RevisionNotFound` and `EntryNotFound`.

**Fix:** Its HEAD gets the first of those codes, with the true status and message. Other clients get `Pruned` and `Blocked` as before.

**Test:** `the_library_passes_off_no_other_version_as_a_pruned_or_blocked_file_or_its_tag` in `lab/scenarios/tests/collection/removals.rs`.

**Rejected:** `EntryNotFound`, which callers take for an optional file that is absent. The redirect that cannot be followed would hide the reason.
