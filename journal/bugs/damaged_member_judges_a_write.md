# One damaged etcd member could misjudge a write's conditions

**How it showed.** One bit flipped in one member's copy of a key. A process that had not read that key then wrote it, on the condition that it was absent. That member said
that the write had succeeded, while the other two refused it.

A gateway nearly always reads a key first, which exposes the member, and that one is then given no commits. So 32 creations and deletions of repositories, branches and tags were all
answered rightly, although their names were damaged in a running member. But the damage can come between the read and the write. One gateway's write of a tag was held back, while another
made that tag and a bit of it flipped. Both clients got a 200, and the first one's tag was lost.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [A commit's verdict came from one member.](../metadata-proof.md#a-damaged-member)

**Fix.** Each batch makes every member write down what it has decided: the batch's number, and that number again for each commit whose conditions failed (`etcd/receipts.rs`).
A commit is called committed, or a conflict, only if a second member's own copy says the same. Otherwise its outcome is unknown, the member is passed over, and the commit is settled
like any other. So the loser of that race is told that the outcome is unknown, and not that it has lost.

Reading the conditions again at the commit's revision would need no new keys. But a member that has misjudged once counts revisions differently, and the second member would then be asked about another moment.

**Test.** `a_write_that_two_sound_members_refuse_is_not_acknowledged`, `a_write_that_two_sound_members_take_is_not_called_a_conflict`, and `models/receipts.pml`.
The first used to fail only in some runs, because it had one note: the damaged member made that again at the first write, whoever answered. It now has one for each writer.

**Cost.** Each batch takes one more put, one for each conflict, and a round trip to a second member, which touches no disk. That was not timed. A process leaves two keys in each group for good,
and one for each place in a batch at which it has had a conflict. Two members with the same damage can still agree on a wrong verdict.
