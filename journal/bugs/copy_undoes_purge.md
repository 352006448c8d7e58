# A copy within one repository undid a purge

**How it showed.** A file was copied within its repository and purged at the same moment. Both were acknowledged, and the file was
served again.

**Found by.** The review of 89b5310.

**Cause.** The copy read the root, and then wrote it back as an upload would, which removes a tombstone.

**Fix.** A copy within one repository writes nothing: the root that it has read is already there.

**Test.** `a_copy_within_a_repository_does_not_undo_a_purge`.

**Cost.** None.
