# A rollback that leaves no trace goes unnoticed (open)

**How it showed.** All three disks of an etcd group go back by less than a second of writes, and each node that made those writes
loses its own disk too. The store then answers from the older records.

**Cause.** Nothing that survives differs from what a crash just before those writes would have left.

**Fix.** None is known, short of a durable write outside the group before every acknowledgement, which would be a fourth replica.
[The promises](../../docs/promises.md#what-no-server-can-do) list the evidence that is used.

**Test.** `a_rollback_is_noticed_although_no_node_or_cell_remembers_the_lost_writes`, which is expected to fail.

**Cost.** None.
