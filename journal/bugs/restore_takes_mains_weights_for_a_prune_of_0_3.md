# A restore took a prune by 0.3 for a purge

**Found by.** A test of upgrades, on `673b733c`.

**How it showed.** 0.3 pruned old weights after a backup. 0.4 restored that backup, in which they were current, and purged them unasked.

**Cause.** 0.3 logged prunes and purges alike, and no request with either.

**Fix.** The entries cannot be told apart, and either guess does harm: one takes current weights, the other republishes a secret. So the restore asks, but only about files that a head has, and only if the records are from before format level five. Later records can be followed only by entries that state their kind.

**Test.** `a_restore_of_its_backup_asks_before_it_takes_a_current_file`.
