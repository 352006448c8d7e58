# A tag can show a deleted tag's message after a deletion that lost its answer (open)

**How it showed.** Before the switch, a deletion and then a creation were slow on their way to the legacy hub, while that tag was made, deleted and made again. Both landed, and the deletion's answer was lost.
The creation was acknowledged, but the tag showed the words of the one before.

**Found by.** A tester of the fixes.

**Cause.** [An earlier fix](late_answer_misplaces_tag_message.md) caused it. That takes a deletion which stays unanswered through two later writes for one that has failed.

**Fix.** None has been tried. Without that rule, a deletion that has truly failed lets a late answer replace a message, which takes fewer coincidences.

**Test.** `lab/scenarios/known-issues/wrong/failed_deletion_keeps_deleted_words.py`, which is expected to fail.

**Cost.** None.
