# `migrate drop` lifted `pinned-commit`

**How it showed.** A commit that no ref reached was read by its id, and its repository was then renamed on the legacy hub. `verify` failed with `pinned-commit`, and advised dropping the copy
under the old name. After the drop it passed with no waiver, and the commit was lost with the hub.

**Found by.** A tester of the operator's tools.

**Cause.** The [note of such a read](pinned_commit_lost_at_switch.md) lay only in the copy that had the name at the time, and `verify` found it through the record that a drop deletes.

**Fix.** A new name inherits the notes along with the commits (`migration/src/rename.rs`). A drop also hands them to the repository that has the copy's name now, since a read of that one may have been noted under the earlier record.

**Test.** `a_commit_that_was_read_under_an_old_name_is_still_named_after_a_drop` and `a_commit_that_was_read_under_a_namesakes_record_is_still_named_after_a_drop` in `lab/scenarios/tests/migration/identity.rs`.

**Cost.** One more scan of the metadata for each old copy at a rename, a switch or a drop. Not measured.
