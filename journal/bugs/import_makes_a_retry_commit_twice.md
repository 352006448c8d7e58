# A retry was committed twice if the migration had imported its first try

**How it showed.** In a repository that had once had a purge, a commit's reply was lost and the commit was imported. The library's retry made a second, empty one.

**Found by.** A tester who attacked the fix of [`same_title_hides_returned_file`](same_title_hides_returned_file.md).

**Cause.** The import's roots are younger than their commit, as is that of a file which has come back.

**Fix.** That fix was undone for repositories that have not switched (`hub/src/idempotency.rs`).

**Test.** `it_is_made_once_although_the_migration_has_imported_its_first_try`.

**Cost.** [That bug](same_title_hides_returned_file.md) is open again before the switch.
