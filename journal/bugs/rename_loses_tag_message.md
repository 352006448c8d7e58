# A rename before the switch lost the messages of tags

**How it showed.** A tag was made with a message through a gateway, and its repository was then renamed on the legacy hub. The tag had no message under the new name, and `verify` passed.

**Found by.** A tester of the operator's tools.

**Cause.** Only Tessera keeps [a message](tag_message_is_dropped.md), under the repository's incarnation. A new name gets a new incarnation, which inherited only commits and purges.

**Fix.** It inherits each message for whose tag it has no record of its own: along with the commits (`migration/src/rename.rs`), or earlier if somebody asks for the messages.

**What remains.** If a repository is renamed twice, and a tag of one name was made under both old names, the earlier record may be the one that is inherited.
A name that is taken back keeps its own, earlier records. The script `rename_loses_tag_message` shows that.

**Test.** `a_tag_keeps_its_message_through_a_rename` in `lab/scenarios/tests/migration/tag_messages.rs`.

**Cost.** Before the switch, a request for the messages makes one more read of the metadata, and for a renamed repository one for each message. Not measured.
