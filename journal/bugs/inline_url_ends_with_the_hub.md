# An inline file's URL got a 404 once the nodes ran without `--legacy`

**How it showed.** A download URL was given for an inline file before the switch. It worked with the legacy hub off, but not after the restart without `--legacy`, although its day was not over.

**Found by.** A tester of the migration's end.

**Cause.** Such a URL names a path and no SHA-256. A node without the legacy hub gave up on it before it had looked for that path in the catalog.

**Fix.** It looks there first (`hub/src/forwarded/bytes.rs`).

**Test.** `an_inline_files_url_from_before_the_switch_outlasts_the_legacy_hub` in `lab/scenarios/tests/migration/attachment.rs`.

**Cost.** None.
