# `verify` in a rolling upgrade released a hub without git's objects

**Found by:** a test of the upgrade, with the programs of release 0.3.

**How it showed:** A new node said that the hub could be turned off, although no object of git's had been fetched.

**Cause:** An older worker took the round's jobs, and its verdicts did not say which release had given them.

**Fix:** A round begins only at the newest format level, when no older worker can write. One that an earlier release began gives no verdict.

**Test:** `verify_waits_for_the_last_older_node` in `lab/scenarios/tests/engines/format.rs`.

**Cost:** `verify` is refused during a rolling upgrade.
