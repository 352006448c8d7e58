# A creation took the name of a repository that the legacy hub falsely denied (open)

**How it showed.** One fresh schedule of the simulation failed on 40b0ce2: `tessera-lab simulate --story lies --replay 707003975`. A commit was acknowledged, and its file was missing under that name in the end.
The same seed breaks a promise on 87da960 too. It has not been shown on real processes.

**Found by.** The simulation.

**Cause.** In the trace, the hub denies the repository, so its copy is set aside. Every listing that a creation of that name then asks for is empty, and the creation succeeds.
Why that emptiness was believed has not been traced, nor whether `migrate recover` would bring the commit back. The legacy hub still has it.

**Fix.** None has been tried.

**Test.** `lab/scenarios/known-issues/lost/empty_hub_lets_a_creation_shadow.py`, which is expected to fail.

**Cost.** None.
