# A disk that had turned read-only could not be served after a restart

**Found by** a reading of the code, as a lead.

**How it showed.** Its server exited, or left it out. Its copies were then lost to reads and to repair, although they might be the last.

**Cause.** Opening a disk makes a folder to write aside in, and a file that holds the reserve.

**Fix.** On a read-only file system it opens without either (`objects/src/directory.rs`, `disk/src/medium.rs`). It cannot prove its age, so it takes no write, proves no absence and is replaced, as when it turns read-only while served.

**Test.** `a_disk_that_has_turned_read_only_still_serves_its_copies_after_a_restart`.
