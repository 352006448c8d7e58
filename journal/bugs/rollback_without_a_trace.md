# A rollback that leaves no trace goes unnoticed (open)

**How it showed.** All three disks of an etcd group go back by less than a second of writes, and each node that made those writes
loses its own disk too. The store then answers from the older records.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Take two histories. In one, a commit is acknowledged, and then the three disks go back to just before it and the node loses its disk. In the other, all
four machines fail just before that commit is sent, and the node loses its disk. A commit writes only to etcd and to the node's own disk, so every byte
that survives is the same in both. A node that starts must serve after the second, which is an ordinary loss of power. So it serves after the first.

**Fix.** None is possible unless the two histories differ somewhere else before the acknowledgement. That means a durable write outside the group for every
batch of commits, which is a fourth replica:

- A write to the cells before each acknowledgement would make every commit wait for the object store, and fail with it. It would bring nothing back,
  and the same accident with one more disk would again leave no trace.
- A mark in the cells that only says "writes may follow" is there after every loss of power too, so no group could return from one by itself.
- Syncing the node's own file before each acknowledgement would not help, since that disk is lost too. Telling another node is the fourth replica again.
- The client has its acknowledgement, but neither protocol has it show that to us later.
- Writing the checkpoint more often narrows the gap, and never closes it.

[The promises](../../docs/reference/promises.md#what-no-server-can-do) list the evidence that is used.

**Test.** `a_rollback_is_noticed_although_no_node_or_cell_remembers_the_lost_writes`, which is expected to fail.

**Cost.** None.
