# A raced tag without a message got a 503

**How it showed.** Three clients made and deleted one tag, with no message and no fault. Up to 10 of 450 creations got a 503, although the legacy hub had made them.

**Found by.** A tester of the second fix of [`late_answer_misplaces_tag_message`](late_answer_misplaces_tag_message.md), which caused it.

**Cause.** A creation called its outcome unknown if it could not tell whether another was the later, even if neither had any words.

**Fix.** That refusal is gone: see [`raced_tag_shows_deleted_words`](raced_tag_shows_deleted_words.md).

**Test.** `a_raced_tag_without_words_is_acknowledged` in `lab/scenarios/tests/migration/tag_messages.rs`.

**Cost.** None beyond that fix's.
