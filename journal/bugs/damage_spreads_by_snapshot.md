# Two copies of one flipped bit outvoted the good copy

**How it showed.** A damaged leader sent its database to a member that had been paused. Nodes believed those two, and named the
good member as the damaged one. The runbook then emptied it.

**Found by.** The review of 89b5310.

**Cause.** Nodes and the guard counted members, as though damage to each were independent.

**Fix.** Two members outvote the third at once only if their answer passes its checksums, and the third holds no sound record that
they lack. Otherwise the node reads the checksums of all three databases, which also finds a flipped key, names the members that
fail, and believes the good one. The guard keeps a member against two that hold a damaged record. Before it fills an empty disk,
it makes the sounder of the other two the leader. `models/confirm.pml` and `models/guard.pml` have the rules.

**Test.** `two_members_with_the_same_damage_do_not_outvote_the_good_copy`, with the bit in a key and in a value, and
`the_guard_keeps_the_good_copy_although_the_other_two_agree`.

**Cost.** A read through the log waits for the third member if that one has just shown a record which the answer lacks. Reads of a
disputed record wait, or fail retryably, while the three databases are read. Neither was measured. A record whose key is flipped
in two copies still looks absent while the good member is down, unless the node has already named them.
