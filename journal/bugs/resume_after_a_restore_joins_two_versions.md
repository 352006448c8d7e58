# A resume joined two versions across a restore

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** A download of weights that were newer than the backup broke off. After the restore, `curl -C -` got the rest of the older ones.

**Cause.** Both guards go by metadata, and the restore had forgotten the commit and the download.

**Fix.** In a store that has been restored or taken over, a resume that names no version also needs a download that began since. For curl and wget it must be by the same token.

**Test.** `after_a_restore_only_a_download_that_began_since_is_resumed`.

**Options.** Refusing every such resume after a restore is sound, but refuses honest ones for ever. Logging each first download in the cells is sound too, but lets anonymous readers fill the logs' five disks.

**Cost, and what is left.** A partial file from before a restore gets a 412, and such a store keeps a second record for each path and token. If the same token downloads the path anew and then resumes an older partial file, the two can still be joined. Strangers are [told apart by their addresses](resume_after_a_restore_trusts_a_strangers_start.md).
