# Nothing waits while it holds what others need

Two gateways deadlocked in plain use ([parts](bugs/joining_parts_deadlocks_and_hangs_downloads.md), [clones](bugs/git_clones_deadlock_reads_from_s3.md)), and [a backlog](bugs/queued_writes_collapse_own_disks.md) stopped all uploads to own disks.

## Futures that stand still

A future in `buffered` is not polled while its loop's body waits, and neither is a body whose client has stalled. It keeps whatever it holds. A fair lock is even handed to a waiter that stands still, so it is not enough to look at holders.

| Option | Verdict |
|---|---|
| Mend each loop | There are 156 such combinators, and whether one is safe depends on all that it calls. |
| A waiter loads for itself after a while | It needs no `'static`, but it is one more timer, and does nothing for slots. |
| **Whoever takes the shared thing runs in a task of its own** | Chosen. It is decided once, beside that thing. |

`tessera_runtime::apart` is that task. It ends with its caller, and belongs to the caller's request for timing and logs. `Loader` is a cache built on it.
A load is charged to nobody, unless it uses `get_or_load_charged`. That leaves its place to another as soon as its request has to wait for memory.

Of the 156 uses, 70 are collected at once, and most other loops do not wait in their bodies. The rest were traced to what their futures can hold:

| Shared thing | Now |
|---|---|
| Placeholders of twelve caches | `Loader`. A check's own cache is exempt, since nothing in a check stands still. |
| A cell's slots, and the one scout of its standby endpoint | Apart |
| A request's meter, and its holder's queue for memory | Apart, if it has to wait |
| An etcd member's turn to poll, and a group's to probe | Paged and many-partition scans run apart. Other reads already ran in batches. |
| A volume's lookup, and a place's room for calls | Apart |
| Fetches of chunks and blocks, paced requests to the legacy hub | They had tasks already. |
| SQLite's 4,096 slots for reads | Left. A slot is given back by the thread that reads. |
| A migration's orders and credit, a triple's open volume, turns to verify | Left. No caller was found that stands still. |

## Queues

A deadline that includes a queue turns a backlog into repeated work. But a write that waits without one never notices a disk that hangs. The node has to tell the two apart.

| Option | Verdict |
|---|---|
| Limit each node's writes in flight | Not enough: 500 nodes with one write each still make a long queue. |
| The server refuses when its queue is long | The other two copies have been written by then. |
| Watch the disk's load fall | It also falls when callers leave, and says nothing of one write that hangs alone. |
| **Ask whether this write is still queued, at a disk that moves** | Chosen. It is one new call, every 2 s for a write that lasts. An older server hangs up on it, and the old deadline applies. |

That alone fails for large packs. Sixteen of 64 MiB that share 5 MB/s all end after 215 s, and the deadline is 42 s. So a `Lane` lets in only the bytes that its engine has lately moved in a target time: 3 s for a disk, and 15 s for S3, whose requests have 60 s.
A slow call sets that window, and a prompt one can only widen it, fourfold at most. No call counts as more than two thirds of it, so that small ones pass.
On S3, which may limit each connection alone, a lane also [tries more than it has seen](bugs/distant_s3_gets_one_pack_at_a_time.md), and [begins open](cold-connections.md#the-lanes).

The first estimate counted every call that ended during another. Calls that share an engine end together, so a newcomer saw a burst, and the window swung too wide: in the lane's test a call took over 7 s, with a target of 3. Each call now counts in proportion to the time that the two had in common.

A lane has stalled when its engine has answered nothing for three times what its bytes should take: 10 to 42 s for a disk, and 90 s for S3. Only then do those in its queue give up.
