# A rename gave a new tag the message of a deleted one

**How it showed.** A tag had a message, and its repository was renamed on the legacy hub. The tag was deleted, and made again at the same commit without a message. It was listed with the old words.

**Found by.** An attack on the fix of [`rename_loses_tag_message`](rename_loses_tag_message.md).

**Cause.** A message is inherited if the new name has no record for its tag, and neither a deletion nor a creation without words left one.

**Fix.** Messages are inherited before a write to a tag is forwarded (`hub/src/refs.rs`), and a deletion erases the words and keeps the record (`catalog/src/forwarded_tag.rs`).

**Test.** `a_rename_gives_a_new_tag_no_message_of_a_deleted_one` in `lab/scenarios/tests/migration/tag_messages.rs`.

**Cost.** A forwarded write to a tag makes one more read of the metadata. In a renamed repository it also makes a few for each old name, and one for each message under those.
A deleted tag that had a message leaves a small record.
