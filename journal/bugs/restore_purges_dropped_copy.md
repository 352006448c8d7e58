# A restore purged the files of a copy that had only been dropped

**How it showed.** After a backup, the legacy hub denied a repository, and the operator dropped our copy, which was collected. The hub was mended and the backup restored.
The repository's large files then read 404. It switched without them, and `verify` said that the hub could be turned off.

**Found by.** A tester of the operator's tools.

**Cause.** The file log recorded a drop as a deletion. So the restore purged the files that had been swept, and migration never copies a purged file.

**Fix.** A drop is left out of that log (`collector/src/removals.rs`). The restore names the files as missing. Once they are given up they are only damaged, and `verify` keeps the hub on until they have been uploaded again. Nothing copies them again by itself.

**What remains.** A drop that an earlier release has made or logged still counts as a deletion.

**Test.** `a_restore_does_not_purge_the_files_of_a_copy_that_was_dropped` in `lab/scenarios/tests/migration/restores.rs`.

**Cost.** The record of a deleted incarnation gains a last field. A restore from before a drop that has been collected needs `--give-up`, even if the repository is really gone. Drop its copy again then.
