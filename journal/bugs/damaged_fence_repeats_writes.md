# A damaged fence had one write applied again and again

**How it showed.** A bit flipped in one etcd member's copy of a [fence](withdrawn_waiver_comes_back.md). That member answered that each batch had been
stopped, while the other two ran it. The node sent it again without a pause, and each time it was applied.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** One member's word that a round was over was taken to show that nothing had been written.

**Fix.** The number is stored twice in the fence's value, and a member that says that a batch was stopped shows that value. Unless both halves are alike,
the outcome is unknown, and the commit looks for its own record. A first fix believed the member whenever the process had ended the round. But another
commit may end it while the batch still runs, and a write that had been applied was then sent again and reported as a conflict.
[A later fix](lowered_fence_loses_a_write.md) believes no such member, and stores the number once again.

**Test.** `a_member_whose_fence_is_damaged_has_no_applied_write_called_a_conflict`, which failed in 6 of 13 runs with the first fix, and
`a_member_whose_fence_is_damaged_has_no_write_sent_without_end`. The first draft of that demanded that each put be applied once, and 7 of 60 were applied
twice. A put with no condition may be, after any unknown outcome: the commit can look for its record before the sound members have applied it. So the test
has the limit of eight that `Metadata::commit` has.

**Cost.** Eight more bytes in a fence, which only the process that wrote it reads.
