# A restore deleted a repository that had been undeleted

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** Delete, undelete, take over, collect, and restore a backup from before it all: the restore deleted the repository, unasked.

**Cause.** The collector logs every recent `Retired` record. After a takeover it logged the old incarnation's deletion under the new epoch, which put it after its own undelete. That incarnation's tombstones were logged again in the same way, so a file that had come back in its successor was purged again.

**Fix.** One function, `Retirement::of`, says whether an incarnation was deleted, undeleted, renamed, fenced or dropped. The collector logs neither the deletion nor the tombstones of one that has a successor. An undelete logs the deletion with itself, in case the deleting node died.
Logs that 0.4 wrote already have the late entries, so a restore dates a deletion by its request where there is one. `models/undone_removals.pml` has both rules.

**Test.** `a_collection_in_a_later_epoch_revives_no_removal_that_was_undone`.

**What cannot be mended.** A tombstone that 0.4 has logged again looks like a purge whose node died. A restore still repeats it, names the file, and leaves it for `undelete`.
