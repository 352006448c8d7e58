# A small file that was healed after a backup could not be restored

**How it showed.** The simulation's `mistakes` found it at seed 683050871990. A file of 900 bytes was pushed as chunks, backed up, found
damaged and uploaded whole. After a collection, the backup could be restored only by giving the file up.

**Found by.** The review of 89b5310.

**Cause.** A whole upload keeps a small file's bytes in its root. The file log leaves such roots out, so that no bytes outlast a purge. The
healed file was thus in none of the cells.

**Fix.** A file that had chunks keeps having chunks. If a small upload is to replace a damaged root, its bytes are stored as a pack first,
and it is logged like any other.

**Test.** `a_small_file_that_a_whole_upload_healed_after_the_backup_is_restored`.

**Cost.** One pack for each small file that is healed.
