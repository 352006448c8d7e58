# After a restore, one stranger's start let another's resume pass

**Found by.** A test of an earlier fix, with real curl.

**How it showed.** `curl -C -` exited with 0 on parts of two versions, once anybody had fetched that path since the restore.

**Cause.** [The guard](resume_after_a_restore_joins_two_versions.md) asks that the same token has begun since the restore, and all strangers have one.

**Fix.** A stranger counts by her address, in one of 4,096 groups. With a record for each address, readers could fill the metadata.

**Test.** `after_a_restore_only_a_download_that_began_since_is_resumed`.

**Cost.** In a store that has been restored, a stranger who changes her address gets a 412 for a resume on a branch. So does one who began before this upgrade.

**What is left.** This narrows the bug and does not end it. Strangers in one group vouch for each other, so it stays likely for a file that thousands fetch by curl, or behind a proxy that is not trusted. So do the machines that share a token.
A resume shows nothing of the bytes that it has. Only a refusal of every resume after any restore would be exact, and that has no end.
