# One note for each tag

**The problem.** The legacy hub gives no tag's message back, so Tessera keeps it. Answers do not come in the order of the hub's writes, and a rule that guessed the order from counts
of deletions was [wrong](bugs/late_answer_misplaces_tag_message.md) in [three scripts](bugs/failed_deletion_keeps_deleted_words.md).

| Option | Result |
|---|---|
| A better guess | Five rules left 89 to 221 of 19,338 raced tags with the wrong words. Two orders look alike to a gateway, so none can be right. |
| Refuse messages until the switch | Old clients send one. |
| Switch a repository before a rare write | 117 of 624 scenarios and 12 of 101 cases lose their premise, and a tag could be refused for days. |
| Take turns, and acknowledge only within the turn | Chosen. `models/tags.pml` holds in 82,572 states, and catches its three planted bugs. |

Turns had been dismissed because "a turn must end by a timer while its answer may still come". The wrong guess was that the late answer must then be acknowledged. It gets a 503.

The note that a switch already waits for is the turn: its key is the tag's. Nobody deletes it unless they have waited for it, so a slow write with no rival is still acknowledged.
Since keys are now reused, a waiter watches the note's version and deletes only that one. The key includes the incarnation, so a note that a deleted repository leaves holds nobody up.

The message's record is unchanged, with one field unused. A gateway of 020d30f does not take turns, so the old races last until the rolling upgrade ends.

**Cost.** After a gateway dies in a write, the next write to that tag waits up to 10 s. A write that was outwaited, by another or by the switch, gets a 503 although it has landed, and
[only offers its message](bugs/outwaited_tag_lacks_its_message.md). A scan of the tag's changes and a transaction are saved in each write. Not measured.

**What remains.** Only an acknowledged creation is sure of its words. If a deletion and a creation are both outwaited and then land, at the same commit, the tag shows the earlier words, and both senders get a 503.
Erasing the words would be wrong in the order that looks the same. So two of the three scripts do not hold as they were written, since they demand the new words for a creation that was held for over 10 s.
In `failed_deletion_keeps_deleted_words` it now gets a 503 and the tag says "Old". In `one_late_answer_replaces_words` it gets a 503 and the tag has no words.
