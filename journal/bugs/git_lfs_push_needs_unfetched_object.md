# `git push` fails if it names a file that neither the clone nor Tessera has yet (open)

**How it showed.** After a clone with `GIT_LFS_SKIP_SMUDGE=1`, `git revert` and `git push` failed with "(missing)". The same push succeeds at the legacy hub, and once the file has been copied. Nothing is lost.

**Found by.** A tester of the clients and connectors.

**Cause.** Before the switch, a batch says that an object exists only if both stores have it. That is a rule of the design. So the gateway asks for bytes that the clone does not hold.

**Fix.** None has been tried. A gateway would have to copy the file while it holds the batch, which only workers can do, and git-lfs would not wait for a large one.

**Test.** `lab/scenarios/known-issues/stuck/git_lfs_push_needs_unfetched_object.py`, which is expected to fail.

**Cost.** None.
