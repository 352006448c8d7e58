# One blocked file stopped an export

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** A blocked file in an old commit failed the export of its whole repository.

**Cause:** The export left a file out only if the batch refused it. The batch gives a URL for a blocked file, and the 403 comes from that URL.

**Fix:** A download that is refused with the code `Blocked` leaves the file out, and the report names it. Any other 403 still fails the export.

**Test:** `an_export_is_resumed_sends_parts_and_leaves_out_a_blocked_file` in `lab/scenarios/tests/migration/export.rs`.
