# The last second before a checkpoint

## The problem

The metadata's progress is [kept in the cells](metadata-proof.md), but no commit waits for that. So about a second of acknowledged writes had no
witness, and the README listed two ways to lose objects in it. A clone of an embedded store could run `gc --grace 0s` and delete what the original had just saved. And
an etcd group could go back by less than a second while its nodes were down, after which collection took the lost uploads for garbage.

**Why our checks missed it.** They did not: we knew, and wrote it down. But every test waited for the checkpoint before it did harm, and the model
promised nothing until then. The new tests make the cell drop every checkpoint, which stretches that second for as long as they like.

All options were weighed by argument, and none was timed.

## Clones

| Option | Against |
|---|---|
| Each start takes the cell by a conditional write | A clone of a *running* store starts as a restart after a crash does, and wins. The original goes on acknowledging until it next looks, and the clone cannot know what it acknowledged. |
| The same, and no deleting while an earlier process is not known to have ended | After every loss of power, collection would wait for an operator. |
| Wait for the checkpoint before acknowledging any commit | A commit of a README would then fail whenever S3 does. |
| **Before acknowledging an upload, and before deleting, post a notice of the latest commit and then list the notices** | One `PUT` and one listing for each upload, which concurrent uploads share, and a `DELETE` later. |

It is the pattern of collection and the switch: each side writes first, and then looks. The default embedded store pays nothing, because its
objects are on the disk that would be cloned. Nor does a cluster. A notice has a new name each time, since a `PUT` that lands late could otherwise put an older one back.

We first meant to post the notice with the pin, beside the checks, where it would have cost no time. But a clone that is taken between the pin and the root has the
pin, passes the notice, and later ends the upload as abandoned. So it comes after the root, and "already exists" waits for it too.

A copy that has seen the other used to go on serving. It now answers nothing, as an etcd group that went back does, because its reads may be stale and its writes will be forgotten.

## A rollback of an etcd group

A push to a cluster may not have another round trip, so the evidence has to travel with something that is written anyway.

| Option | Against |
|---|---|
| Each node keeps the group's progress on its disk | Other nodes raise that count again, so a node that comes back late finds nothing wrong. |
| Never delete an object that has no intent | A late `PUT`, a failed discard and a crash of version 0.1 all leave such objects, so operators would learn to wave them through. With several groups, the pack often keeps its record and only the root is lost. |
| Hold collection after every restart of a whole group, until each node has vouched | A node may never come back, so a loss of power would need an operator. |
| **Count each process's writes under a key of its own. Keep that count on its disk, and in the name of each object that it writes.** | One more put and get inside each batch. One key in each group for every process that has ever written. A name is 10 to 20 bytes longer. |

Nobody else adds to that count, so a loss shows for ever. The function that deletes objects compares the names of a batch with the metadata, with one read for each
process that wrote them. SQLite already counted commits by run, so the embedded store got the same check.

We first put the sum of the counts of all groups in the name, which needed no knowledge of the upload's repository. But the process goes on writing to the other groups,
and the sum then hides the loss. The name now has the count of the group that holds the pin. The name is chosen while the pin is still on its way,
so it holds the count that the process's next commit will have. On a busy node that may be a commit just ahead of the pin's.

The node's file is not synced, and no commit waits for it, because a gateway's disk is busy with its cache. [The promises](../docs/reference/promises.md#what-no-server-can-do) say what
is left, and why nothing can be done about it.
