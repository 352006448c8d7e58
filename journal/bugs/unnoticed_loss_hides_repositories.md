# One etcd group went back alone, and nothing noticed

**How it showed.** The second of two groups came back from old disks. No checkpoint had been written since, and the node had lost its own note.
So the node started, nobody accepted the loss, and repositories whose records were in the first group were never listed under their owners. A verdict of `verify` would have stood too.

**Found by.** It was what remained of [`accepted_loss_hides_repositories`](accepted_loss_hides_repositories.md).

**Cause.** The surviving group held writes that rested on the lost ones, but did not say so.

**Fix.** Each batch says how far its process knows the other groups to have come, and how many batches it has written to each (`etcd/neighbours.rs`, `models/neighbours.pml`).
A node that starts compares, and stops a group that is behind. The operator then puts the right disks back, or accepts the loss, which puts the groups in step.

A batch that only deletes says nothing, since a full group must take it. A process has two batches on their way at once, so the last to land may say a little less than the one before.
And what a process has only read is judged by the group's progress, which the writes of a node that is still running and knows of no loss can make up.
Such a loss can still [leave no trace](rollback_without_a_trace.md).

**Test.** `a_loss_that_only_another_group_remembers_is_noticed`. `the_objects_of_lost_uploads_stay_until_the_operator_gives_them_up` needs a loss that goes unnoticed, so it now erases this evidence too.

**Cost.** In a store of several groups, a batch is about 20 bytes longer for each other group, and has no more operations. A process that opens the store twice reads one small key for each process that has ever written to it.
Neither was timed.
