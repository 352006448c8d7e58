# A thousand nodes on a thousand disks

Nothing that a node does may grow with the cluster. A test already showed that for one request and one idle node among 1,000 disks. It never had two nodes start together, or many volumes.
So we read every loop and every start of a node and a disk server. [The manual](../docs/design/metadata.md#what-grows-with-the-cluster) lists what still grows.

## What grew

| Found | At 1,000 | Now |
|---|---|---|
| Each starting node that found no places chose some, and each proposal cancels the one before | The start may never end | They take turns, under a lease of 4 s. |
| Each starting node entered every new disk in the log | Up to a million writes on five disks | With over 16 disks, only the keeper does. |
| A node removed only its own imprints of etcd's checkpoints | One stayed for each node and group. Each restarted node listed them all, and then deleted them all. | A write also removes the imprint of the value that it replaces. |
| Each starting node read every volume | 62 million records | It stops once the first 64 show that there are over 8,192. |
| Each node looked up every gateway's name each 30 s | 33,000 lookups a second | It renews 16 each time. |
| Each node found each dead disk by waiting for it | A thousand late pulls for each disk | The worker that watches the disks names the silent ones in one record, and raises the signal. |
| A node that started while disks were joining kept its table | Its writes went to the first few disks for 100 s | It reads ten times as often while some are joining. |
| A disk server that waited for a store connected to all of etcd four times a second | 4,000 times a second | The pause grows to 3 s. |
| A repair read all volumes each round, and chose a spare for every one that lacked a copy | 12,000 records a second, and 62 million distances a round with a zone away | 2,000 records a second, and a spare only for a copy that can begin. |
| Each fetch from a peer or from the store visited every member two or three times | Some thousand locks | It compares the last 32 that answered. |

The middle column is arithmetic. The first two rows were measured together, in virtual time, with calls of up to 20 ms (`lab/simulation/tests/many_disks.rs`):

| Nodes, and as many new disks | Until all serve and all disks take volumes | A node's calls |
|---|---|---|
| 20 | 0.9 s | 54 |
| 650 | 0.9 s | 52 |

That test takes 10 s. With the old code we stopped it after 5 minutes.

## What we left

- **Rendezvous hashing walks a list,** six times for a download and six for a pack. We estimate 20 and 150 µs at 1,000, and did not measure it.
- **Idle connections to disk servers are not limited in all.** A limit would make most reads of a large cluster open one first.
- **A published digest of all volumes** would spare a large store's first reads one trip each. At 870 kB it nearly fills a transaction, and every node would fetch it after each repair.
