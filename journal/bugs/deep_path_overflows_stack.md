# One deep path killed every worker

**How it showed.** A path of 7,000 folders on the legacy hub, in a tree of over 1,000 files, aborted each node that imported it,
again after each restart.

**Found by.** The review of 89b5310.

**Cause.** To skip unchanged folders, a worker computes git's id of each and enters those that differ. Both recursed once for each
level.

**Fix.** A folder that holds anything over 32 levels deep is not compared, and one that lies so deep is listed whole
(`legacy/src/files.rs`).

**Test.** `a_path_of_thousands_of_folders_kills_no_worker`.

**Cost.** Such a folder is listed again for each commit.
