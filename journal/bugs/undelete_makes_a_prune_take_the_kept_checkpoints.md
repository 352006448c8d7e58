# An undelete made a prune take the checkpoints that it had kept

**Found by.** A test of our own fix for [stale snapshots](undelete_leaves_stale_snapshot.md).

**How it showed.** After 160 shards had come back, `--keep-last 5` took four of the owner's last five checkpoints.

**Cause.** The undelete made four empty commits, and the prune counted them.

**Fix.** A prune does not count commits with that title. Whoever else uses it only keeps more.

**Test.** `an_undeletes_commits_push_no_checkpoint_out_of_the_last_ones`.

**Cost.** A node of 0.4 would count them, so an undelete makes none before format level six.
