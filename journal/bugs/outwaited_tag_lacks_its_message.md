# A tag that landed with a 503 had no message

**How it showed.** Before the switch, a tag's creation was held for over ten seconds while another writer made and deleted that tag. It then landed, and had no message. So did any creation whose answer was lost.

**Found by.** An attack on [the turns of a tag's writes](../one-note-for-each-tag.md).

**Cause.** The words were stored only by the transaction that acknowledges a write.

**Fix.** A creation *offers* its words before it is sent, and again if it lands too late. An offer counts only while no creation's words stand, so it never replaces acknowledged ones.
It is not made for a tag that the hub lists, and a refusal erases it. A creation without words now leaves a record too, or a late offer would give it some. `models/tags.pml` holds in 744,257 states.

To store the words under the tag and its commit would not have been enough: the rival's tag had the same commit, and its deletion would have erased them.

**Test.** `a_write_that_was_outwaited_is_not_acknowledged_and_leaves_the_words_of_the_tag_that_stands` and `a_tag_whose_answer_is_lost_has_its_message_and_a_refused_one_leaves_none`.

**Cost.** A tag with a message takes one more list of refs and one more transaction.

**Two creations that both get a 503** used to leave the first one's words, although the second may have made the tag. An offer with other words now cancels an earlier one, and the tag shows none (`a_tag_never_shows_the_words_of_a_creation_that_failed`).
