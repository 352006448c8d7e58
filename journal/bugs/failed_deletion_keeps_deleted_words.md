# A tag can show a deleted tag's message after a deletion that lost its answer

**Closed.** [Each tag has one note](../one-note-for-each-tag.md). The rest of this page is from while it was open.

**How it showed.** Before the switch, a deletion and then a creation were slow on their way to the legacy hub, while that tag was made, deleted and made again. Both landed, and the deletion's answer was lost.
The creation was acknowledged, but the tag showed the words of the one before.

**Found by.** A tester of the fixes.

**Cause.** [An earlier fix](late_answer_misplaces_tag_message.md) caused it. That takes a deletion which stays unanswered through two later writes for one that has failed.

**Fix.** None is possible from the hub's answers. Let the slow creation and then the slow deletion land just before the tag is made again, and let their answers come as before.
A gateway then sees the same requests and answers in the same order, and the words that it keeps are the right ones. We ran both orders on one binary. No rule can be right in both.

So the question is which rule is wrong least often. We tried five in a small model of `forwarded_tag.rs`, and not in the code. Three clients raced on one tag, with delays of a long tail, and 5.5% of their requests
failed, half of those after landing. Of 19,338 tags that stood at the end, these had the wrong words:

| An unanswered deletion counts as failed | Wrong |
|---|---|
| As it does now | 89 |
| As now, unless the count of creations shows that it has landed | 89 |
| As now, unless its gateway gave up on it while the creation was on its way | 101 |
| Only if its gateway had given up on it, or it was ten seconds old, when the creation was sent | 118 |
| Never, as before the earlier fix | 221 |

No other rule did better at three other rates of failure either. So the earlier fix stays: the bug that it fixed was the worse one.

**Cost.** None.
