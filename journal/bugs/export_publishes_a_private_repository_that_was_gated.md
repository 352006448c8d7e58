# An export published a private repository that had been gated

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** Commits that were private in Tessera went into the hub's gated repository, whose card anybody can read, and whose files its guests can.

**Cause:** The export asked only git whether a stranger may read, and took its 401 for "private".

**Fix:** It also asks the API: without a token, and with one for the `private` flag. Our own visibility is read after the refs, so it covers every commit that is sent.

**Test:** `an_export_does_not_take_a_repository_that_refuses_git_for_a_private_one` in `lab/scenarios/tests/migration/export.rs`.
