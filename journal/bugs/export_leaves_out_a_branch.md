# An export left out a branch, and deleted its copy

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** With `run/1` beside `run`, an export exited with 0 and deleted `run/1` on the other server.

**Cause:** It took the refs from git's advertisement, which leaves out the names that git cannot hold.

**Fix:** It also takes the names from the catalog, before and after the advertisement. A name that is in both lists and not in the advertisement is left as it is there, with any ref that would clash with it. The rest is sent, and the export fails with those names. No git server can hold both, so failing is the only true answer.

**Test:** `an_export_names_a_branch_that_git_cannot_hold_and_does_not_delete_it` in `lab/scenarios/tests/migration/export.rs`.
