# `git push` fails if it names a file that neither the clone nor Tessera has yet

**Closed.** [The gateway copies the file while git-lfs waits](../pushing-an-unfetched-object.md). The rest of this page is from while it was open.

**How it showed.** After a clone with `GIT_LFS_SKIP_SMUDGE=1`, `git revert` and `git push` failed with "(missing)". The same push succeeds at the legacy hub, and once the file has been copied. Nothing is lost.

**Found by.** A tester of the clients and connectors.

**Cause.** Before the switch, a batch says that an object exists only if both stores have it. That is a rule of the design. So the gateway asks for bytes that the clone does not hold.

**Fix.** None has been tried. A batch does not say whether its client holds the bytes, so any other answer would go to every push. To say "exists" would acknowledge a file that no switch is bound to copy,
and would keep an upload from healing a damaged one. To copy the file while the batch is held would help only what the hub can send within git-lfs's 30 seconds, and would pass by the migration's pause and its rate limit.
Run `git lfs fetch --all` first, or wait until the file has been copied.

**Cost.** None.
