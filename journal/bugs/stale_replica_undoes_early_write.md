# A hub that is stale on two routes undoes a write from before the start

This bug is open.

**How it showed.** A gateway acknowledged a commit to a side branch before `migrate start`. The hub then gave the branch's older head, both
in its list of refs and when asked for that branch alone. The repository switched with the branch rolled back.

**Cause.** Before the start, an owner may reset or delete a branch directly on the hub. Its answers are then the same as these, so no read
tells the two apart. A rename before the start weakens the check further: the new name inherits the commits, but not the refs that had them.

**Fix.** None. Holding every such write against the hub would stop each repository whose owner has honestly reset a branch. The commit is
imported all the same, and reads by its id. If the hub is right by then, `verify` keeps it on a branch of its own, with a note, and passes.

**Test.** `lab/scenarios/known-issues/lost/stale_replica_undoes_early_write.py`, which is expected to fail.

**Cost.** None.
