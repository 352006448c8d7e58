# One member's false count stopped a sound group

**How it showed.** One bit flipped in one member's count of the group's progress. A node believed it, found the group behind, and
stopped it on all three members.

**Found by.** The review of 89b5310.

**Cause.** The least progress that a node demands, the checkpoint that it gives to the cells, and its count of its own batches
were each taken from one member's answer.

**Fix.** The demand rises only to what two members have shown, or by one for a batch of the node's own. A checkpoint is of a count
that was read like any record. The node's own count never exceeds the batches that it has sent.

**Test.** `one_members_false_count_of_progress_does_not_stop_the_group`.

**Cost.** Each checkpoint takes one more read, and an empty read through the log is now confirmed like any other. That was not
measured. If the group dies before a checkpoint is stored, the cells are told of the progress that the node is sure of, which can
leave out other batches that were in flight.
