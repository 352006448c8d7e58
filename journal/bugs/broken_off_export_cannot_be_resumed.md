# An export that was broken off could not be resumed

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** After a kill during the first export of a repository, every later run refused to drop a commit that Tessera lacked.

**Cause:** That commit was the other server's own first one, and only the run that had created the repository might replace it.

**Fix:** Any run may replace it, if it is the only ref's only commit, is called `initial commit`, and has no file but `.gitattributes`. The run that creates the repository has no other right, so it no longer drops a commit that somebody makes there meanwhile.

**Test:** `an_export_is_resumed_sends_parts_and_leaves_out_a_blocked_file` in `lab/scenarios/tests/migration/export.rs`.
