# An export could not send a file that needs parts

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** A repository with a file above the other hub's limit for one PUT, usually 5 GB, could not be exported at all.

**Cause:** The batch offered only the transfer `basic`.

**Fix:** It offers `multipart` too. Each part is a range of a download with a fresh URL, and is tried again by itself.

**Test:** `an_export_is_resumed_sends_parts_and_leaves_out_a_blocked_file` in `lab/scenarios/tests/migration/export.rs`.
