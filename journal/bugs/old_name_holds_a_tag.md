# A fault in the repository that had taken an old name held the renamed one's tags

**How it showed.** A repository was renamed on the legacy hub, and another was made under its old name. While the hub failed in that other one, a new tag in the renamed one was held.

**Found by.** An attack on the fix of [`rename_revives_tag_message`](rename_revives_tag_message.md).

**Cause.** Before a write to a tag, the hub was asked about each old name that had a record, even if that was another repository's.

**Fix.** It is asked only if the record has the same `_id` (`migration/src/rename.rs`).

**Test.** `a_tag_does_not_wait_for_the_repository_that_has_taken_an_old_name` in `lab/scenarios/tests/migration/tag_messages.rs`.

**Cost.** None.
