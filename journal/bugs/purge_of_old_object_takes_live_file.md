# Purging an unused LFS object took a live file of the same bytes

**How it showed.** A small `tokenizer.json` was kept in LFS, and was uploaded again unchanged. Its owner purged the objects that
`main` no longer used, and the file vanished from `main`.

**Found by.** The review of 89b5310.

**Cause.** Preupload advised sending it inline, so its object looked unused. A purge goes by content.

**Fix.** Preupload advises LFS for any path that holds a large file now. The same bytes at a new path still go inline, since
preupload is told no hash. So the purge itself is refused with a 409, which names the file, if the head of a branch has an object's
bytes inline and nowhere as a large file. A [later fix](unswitched_purge_takes_inline_file.md) does the same before the switch.

**Test.** `short_text_that_is_kept_as_a_large_file_stays_one` and
`an_object_that_looks_unused_is_not_purged_while_a_branch_has_it_inline`.

**Cost.** A purge of an object of up to 10 MiB searches the heads of all branches. Whoever wants both gone must first delete the
inline file from its branch. Time was not measured.
