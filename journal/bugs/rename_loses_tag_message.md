# A rename before the switch lost the messages of tags

**How it showed.** A tag was made with a message through a gateway, and its repository was then renamed on the legacy hub. The tag had no message under the new name, and `verify` passed.

**Found by.** A tester of the operator's tools.

**Cause.** Only Tessera keeps [a message](tag_message_is_dropped.md), under the repository's incarnation. A new name gets a new incarnation, which inherited only commits and purges.

**Fix.** It inherits each message for whose tag it has no record of its own: along with the commits (`migration/src/rename.rs`), or earlier if somebody asks for the messages.

That was not enough after a second rename. The first record that was found won, and a name that was taken back kept its own, so a tag that had been made again showed its earlier words.
Each record now counts those that it has replaced. A gateway inherits before it forwards a write to a tag, so the highest count is the latest, and that one is inherited (`catalog/src/tag_message.rs`).

**Test.** `a_tag_keeps_its_message_through_a_rename` and `a_tag_has_its_last_message_after_a_second_rename`, in `lab/scenarios/tests/migration/tag_messages.rs`.

**Cost.** Before the switch, a request for the messages makes one more read of the metadata, and for a renamed repository one for each message. Not measured.
The record gains a last field. An earlier release drops it, so a message that such a gateway writes can lose to one from under an old name.
