# A restore repeated a purge that an upload had undone

**Found by.** Random series of purges, renames and restores, which left [these cases](second_restore_repeats_an_undone_removal.md).

**How it showed.** A file that had been uploaded again was purged by a restore, in two ways.

- A node whose clock was behind renamed or undeleted the repository between the purge and the upload.
- A store that was restored in between had the repository as deleted, and the upload followed its own undelete.

**Cause.** A return names its tombstone by date, and a copy's tombstone was dated anew. And only renames linked the ids under which a return counts.

**Fix.** A copied tombstone keeps its date. Undeletes link ids too. We had feared that a later purge would then not find its way to the other heir, but it does, through the id that both descend from.

**Tests.** `an_upload_undoes_a_purge_whose_tombstone_a_slow_clock_has_copied` and `a_purge_that_was_undone_after_another_undelete_is_not_repeated`.

**Cost.** None.

**What is left.** A repository that the store in between imported anew has no link, and nothing mends what a collection by 0.4 logged.
