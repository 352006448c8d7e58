# A file that was purged, uploaded and purged was called lost

**How it showed.** The restore exited with 6, and giving the file up brought it back as a damaged one.

**Found by.** The review of 89b5310.

**Cause.** Any upload in the file log outweighed any purge, whichever came first.

**Fix.** An upload outweighs only the purges before it. It names the tombstone that it lifts, so a wrong clock cannot make that purge look
like a later one.

**Test.** `a_purge_excuses_a_file_although_an_upload_undid_an_earlier_one`.

**Cost.** That of [the order in the log](undone_deletion_purges_later.md).
