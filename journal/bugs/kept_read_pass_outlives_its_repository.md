# A library's read pass outlives its repository (open)

**How it showed.** A repository was deleted and put back from a duplicate. Each further Xet download of the same commit, in a process that had downloaded from it before, got a 403.
That was seen with huggingface_hub 1.8, 2.5 and 2.9. Releases 0.36 and 1.23 were served.

**Found by.** A tester of the clients.

**Cause.** Those releases keep a commit's pass until it expires, and a pass is for one incarnation. A duplicate has the same commits.

**Fix.** None has been tried. A short stated expiry would cure it, at a request for each file. Start the process again.

**Test.** `lab/scenarios/known-issues/stuck/kept_read_pass_outlives_its_repository.py`, which is expected to fail.

**Cost.** None.
