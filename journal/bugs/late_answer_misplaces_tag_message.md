# A late answer of the legacy hub gave a tag the wrong message

**Closed.** [Each tag has one note](../one-note-for-each-tag.md). The rest of this page is from while it was open.

**How it showed.** The hub's answer to a tag's deletion was held back, and the tag was made again with a message. The deletion then took that message. A creation whose answer was held back gave its message to a later tag.

**Found by.** An attack on the fix of [`tag_message_is_dropped`](tag_message_is_dropped.md).

**Cause.** Before the switch a message is written once the hub has answered, and answers need not come in the order of the hub's writes.

**Fix.** A deletion takes only the record that it read before it asked the hub (`catalog/src/forwarded_tag.rs`). A creation's record says how many forwarded deletions of the tag had ended before it was sent.
The hub makes a tag only if there is none. So if another creation has written meanwhile, and no further deletion has begun, that one is the later, and its message stays.
Taking turns would not do, since a turn must end by a timer while its answer may still come.

At first the late answer won in every other case, so it was enough that a deletion had once failed, or had a late answer too, or was made here after the switch. Now a record says whether
its tag was made there, deleted there, or changed here, and the last kind is never replaced by an answer. A deletion counts as failed if it had no answer
when the late creation was sent, and has none after a whole deletion and creation since. Where either order remains possible, the later answer wins.

**What remains.** The answers to a creation and to a deletion are both late, while the tag is made again. The first creation's answer then replaces the new words, as the script
`late_answer_misplaces_tag_message` shows. Had those two requests been slow instead of their answers, the gateways would have seen just the same, and the replacement would be right.
The hub's answers do not say which of its writes came first, and no route gives a message back. Keeping the first words in such a doubt, with a 503, was tried, and
[was wrong five times as often](raced_tag_shows_deleted_words.md). Likewise, if a deletion that counts as failed does land between two creations, [the tag shows the earlier one's words](failed_deletion_keeps_deleted_words.md).
One slow request and one late answer are enough too, as the script `one_late_answer_replaces_words` shows.

**Cost.** The record gains two fields. A tag that is made again without a message gets a record with no words, which an earlier release lists as an empty message.
A forwarded creation of a tag makes one more read of the metadata, and both it and a deletion read before the hub is asked. Not measured.
In a migrated repository, every tag that is made or deleted after the switch leaves a small record.

A later case, [`outwaited_tag_lacks_its_message`](outwaited_tag_lacks_its_message.md), is fixed too.
