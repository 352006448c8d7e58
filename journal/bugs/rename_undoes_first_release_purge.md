# A rename after the upgrade undid a purge of version 0.1

**How it showed.** A file was purged under version 0.1, in a repository that had not switched. After the upgrade the repository was renamed on the legacy hub. The file was served again and migrated, and `verify` passed.

**Found by.** A tester of the operator's tools.

**Cause.** A new name inherits purges through an index, which that version did not keep.

**Fix.** Each node that has a legacy hub enters such purges in the index when it starts, in the background (`migration/src/unindexed_purges.rs`).

**What remains.** If the repository is renamed before any node of this release has got to the purge, the file comes back as it did under version 0.1. No node purges it there afterwards, since somebody may have uploaded it again. To do so for a new name that has no record yet was tried, and undone, because it [lost a file](upgrade_revives_ended_purge.md).
The script `rename_undoes_first_release_purge` shows that.

**Test.** `a_purge_of_version_0_1_follows_any_rename_once_a_node_has_started` in `lab/scenarios/tests/migration/unindexed_purges.rs`.

**Cost.** At its start a node scans one table of each partition, looks up each repository that has had a purge, and reads the tombstones of those that have not switched. Not measured.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
