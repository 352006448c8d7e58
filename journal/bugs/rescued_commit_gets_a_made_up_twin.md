# A rescued commit got a made-up twin

**Found by:** a test of git during a migration, with real processes.

**How it showed:** A branch at a commit that a forced push had dropped before the switch showed git another commit, without its link and its mode.

**Cause:** Only `verify` fetched such a commit's objects, and git's guard looked only at the refs of the switch. `verify` itself passed the commit over once a ref of ours stood at it, or a commit of ours followed it.

**Fix:** Git's request and `verify` both fetch every commit without objects that the hub still shows.

**Test:** `a_branch_at_a_commit_that_a_forced_push_dropped_shows_that_commit` in `lab/scenarios/tests/migration/true_objects.rs`.

[The design](../export-and-verdicts.md) has the options and the costs.
