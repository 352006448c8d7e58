# A second restore repeats a removal that was undone after the first

**Found by** random series of purges, uploads, deletions, undeletes and renames around three restores.

**It showed** as a file that was purged again, or a repository that was deleted again, although the last thing that anybody had done was to bring it back. The restore named it, and it could be undeleted.

**There were two causes.**

- Events count under a repository's earlier ids, but not under its later ones. A store that was restored from before a rename logged its undelete under the old id. A restore from after the rename looked only at the new one.
- An upload is logged as a return only if it replaces a tombstone. A store that was restored from before the file's first upload had none, so the second upload left no entry.

**The fix.** The id before the first rename sees the events of all the others. If its latest word on a file is a return, from a later epoch than a purge under another id, that purge is undone too. The same goes for an undelete of the repository.
A restore also gives a tombstone to each purged file that its backup never had.

**What stays.** At first only renames linked ids in this way. [Undeletes now do too](restore_repeats_a_purge_that_was_undone.md), for files.
A repository that the store in between imported anew has no link at all, since an upload's entry does not name the legacy hub's `_id`.

**Tests:** `a_removal_that_was_undone_under_an_earlier_name_is_not_repeated` and `a_purge_is_not_repeated_after_an_upload_to_a_store_that_never_had_the_file`.
