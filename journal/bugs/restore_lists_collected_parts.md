# After a restore, an upload showed parts that had been collected

**How it showed.** An upload was open in the backup, and was then aborted and collected. After the restore ListParts showed its parts, and each completion got a 503. No object was wrong.

**Found by.** A run of restores beside S3 clients.

**Cause.** A restore accounts for every file, but did not look at parts.

**Fix.** It makes each part whole from what the cells hold, as it does a file, or else deletes its record. The completion then gets `InvalidPart`, and the client sends that part again.

**Test.** `a_restore_brings_back_no_part_that_has_been_collected`.

**Cost.** A restore reads the manifest of each open part.
