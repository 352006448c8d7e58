# Dropping a copy that was set aside undid its purges

**How it showed.** A file was purged, its repository was renamed on the legacy hub, and the operator dropped the copy under the old name. The file was
served under the new name, and migrated.

**Found by.** The review of 89b5310.

**Cause.** The index of purges only points to the copies that have the tombstones, and the collector had cleared the only one.

**Fix.** Before a copy is dropped, its purges are passed on to an incarnation that never has a name and holds nothing else. An upload that has ended a
purge is passed on in the same way.

**Test.** `a_purge_outlives_the_copy_in_which_it_was_made`.

**Cost.** One tombstone stays for ever for each file that a dropped copy had purged.
