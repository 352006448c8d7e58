# An export rolled back a repository that had not switched

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** `tessera export --all` to the legacy hub took an acknowledged commit off its branch, deleted a new branch, and exited with 0. With a commit twice a second, it took 6 of 73.

**Cause:** Before the switch, both sides of the export are the hub's one repository. The export read our refs first and theirs second, took the older reading for the wanted one, and forced the hub back to it.

**Fix:** The export asks `GET API/export` whether the repository has switched, which is final, and writes nothing if it has not. If the other server shows the same `_id`, it says that all is there already. It also reads the other server's refs before ours, so that a slow export cannot undo a faster one.

**Test:** `an_export_leaves_alone_a_repository_that_has_not_switched` in `lab/scenarios/tests/migration/export.rs`.

**Rejected:** the order of the readings alone. A branch that is made and deleted between them would come back.

**Cost:** a repository that has not switched cannot go to a third server, and the gateway must know the new route. [The design](../export-and-verdicts.md) has the rest.
