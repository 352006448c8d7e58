# Purging an unused LFS object took a live file of the same bytes

**How it showed.** A small `tokenizer.json` was kept in LFS, and was uploaded again unchanged. Its owner purged the objects that
`main` no longer used, and the file vanished from `main`.

**Cause.** Preupload advised sending it inline, so its object looked unused. A purge goes by content.

**Fix.** Preupload advises LFS for any path that holds a large file now. The same bytes at a new path still go inline, since
preupload is told no hash.

**Test.** `short_text_that_is_kept_as_a_large_file_stays_one`.

**Cost.** None.
