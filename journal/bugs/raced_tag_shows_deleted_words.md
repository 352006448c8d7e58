# A raced tag showed the words of a deleted one

**How it showed.** A creation and a deletion were slow on their way to the legacy hub, while that tag was made with other words. The deletion landed, and then the slow creation.
It got a 503, and its tag kept the deleted one's words. With three clients racing on one tag, 22 of 271 tags had a wrong message, against 4 of 273 before, and 147 creations got a 503.

**Found by.** A tester of the second fix of [`late_answer_misplaces_tag_message`](late_answer_misplaces_tag_message.md), which caused it.

**Cause.** Where the order of two creations could not be told, that fix kept the words of the one that was answered first. That is the less likely order.

**Fix.** That part is undone: in doubt the later answer wins, and there is no 503 (`catalog/src/forwarded_tag.rs`). An answer that is late past a failed deletion or the switch still replaces nothing.

**Test.** `a_raced_tag_does_not_show_the_words_of_a_deleted_one` in `lab/scenarios/tests/migration/tag_messages.rs`.

**Cost.** Two late answers can again replace a message that was acknowledged. A gateway sees just the same in that case as in this one, so only one of them can be right.
The test of that case has become the script of the known issue.
