# A restore lost a commit that a forced push had dropped

**How it showed.** After a backup, a forced push through a gateway dropped a commit that was not yet imported. After a restore the repository switched,
and `verify` released the legacy hub. The commit got a 404 by its id. Deleting a ref had the same effect.

**Found by.** A test of migration with random writes, backups and restores.

**Cause.** Only a record in the metadata made the import take in such a commit. The log in the cells named it too, but was used only to explain a listing.
Before `migrate start`, and for refs that are neither branches nor tags, nothing was logged at all.

**Fix.** Those writes now log the commit that they leave, as `left`. That entry explains no listing, so the switch accepts no more than it did, and earlier releases skip it.
In a restored store, a repository's job first records each commit that a logged write of an earlier epoch has left and that the copy lacks. The import then treats it as it would have
without the restore: if the hub denies it, the switch is blocked as `went-backwards`.

A write that no cell logged is still forgotten.

**Test.** `commits_that_forgotten_writes_have_dropped_outlive_the_hub`.

**Cost.** Those writes put one empty object in each cell, and wait up to four seconds for the first. In a store that has been restored, each run of a repository's job lists its log once more.
