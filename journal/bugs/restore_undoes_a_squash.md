# A restore undid a squash

**Found by.** Reading the manual's warnings.

**How it showed.** An owner deleted a secret and squashed. After a restore from before the squash, strangers read the secret at its old commit.

**Cause.** Squashes were not logged.

**Fix.** From format level six on, a squash is logged before it is acknowledged, with the start of the hash of each file that refs still reach. A restore squashes the branch as the backup has it.
If refs then reach a file that the squash had dropped, and that is not purged, the repository is made private and named. [The options](../removal-log.md#squashes) say why.

**Tests.** `ownership/squashes.rs`.

**Cost.** A squash walks what its refs reach, which its first reader did anyway, and writes 8 bytes for each of those files to every cell, for ever. At first that could be 3 MB for each squash. Now over 10,000 files are not listed, so a restore makes such a repository private. If no cell takes that, the squash stands and gets a 503.
A public repository whose files were replaced between the backup and a squash is private after the restore, until its owner publishes it.

**What is left.** A tag or branch that is deleted or forced after the last squash is not logged, so a restore serves what only that had reached. Squashing once more logs it. Those who may read a private repository see what its refs reach again. Squashes by earlier releases are in no log, and 0.4 takes the new entry for a damaged one, so its restore asks.
