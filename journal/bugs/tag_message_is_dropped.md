# A tag's message was acknowledged and not kept

**How it showed.** A tag that was made with a message got a 200. Its words were stored nowhere, and only a header of the reply said so.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** No route of the API gives a message back, so nothing had a place for one.

**Fix.** It is a record of its own, which is written and deleted in the transaction of its tag (`catalog/src/tag_message.rs`). Before the switch it is written
after the legacy hub has made the tag, and before the client is answered. The hub's own tag has no message. A duplicate gets the messages too, and
`refs?include_messages=1` lists them.

**Test.** `a_tag_keeps_its_message_until_it_is_deleted`.

**Cost.** A new table, and a new option of one route. A forwarded creation or deletion of a tag makes two more reads, and one write if there is a message.
That was not measured. A tag that is deleted and made again at the same commit, directly on the hub or by an earlier release, keeps the earlier message.
