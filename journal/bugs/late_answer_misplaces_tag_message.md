# A late answer of the legacy hub gave a tag the wrong message

**How it showed.** The hub's answer to a tag's deletion was held back, and the tag was made again with a message. The deletion then took that message. A creation whose answer was held back gave its message to a later tag.

**Found by.** An attack on the fix of [`tag_message_is_dropped`](tag_message_is_dropped.md).

**Cause.** Before the switch a message is written once the hub has answered, and answers need not come in the order of the hub's writes.

**Fix.** A deletion takes only the record that it read before it asked the hub (`catalog/src/forwarded_tag.rs`). A creation's record says how many forwarded deletions of the tag had ended before it was sent.
The hub makes a tag only if there is none. So if another creation has written meanwhile, and no further deletion has begun, that one is the later, and its message stays.
Taking turns would not do, since a turn must end by a timer while its answer may still come.

**What remains.** A deletion that never reached the hub, or one that is made here after the switch, spoils that count. An answer that is late past a whole deletion and creation can then still give the new tag its message.
The script `late_answer_misplaces_tag_message` shows that.

**Test.** `a_tag_has_the_message_of_its_last_creation_whichever_write_is_late` in `lab/scenarios/tests/migration/tag_messages.rs`.

**Cost.** The record gains a last field. A tag that is made again without a message gets a record with no words, which an earlier release lists as an empty message.
A forwarded creation of a tag makes one more read of the metadata, and both it and a deletion read before the hub is asked. Not measured.
