# What an idle node costs

[The manual](../docs/design/metadata.md) says what a node does now. This is why.

## The problem

Every node polled the metadata. On `020d30f`, with nodes and etcd on eight cores, one run each:

| Partitions | Groups | Nodes | Calls a second: the first group, each other | `status`, s |
|---|---|---|---|---|
| 64 | 4 | 100 | 1,265, 503 | 0.4 |
| 64 | 16 | 99 | 1,120, 387 | |
| 4,096 | 4 | 10 | 845, 717 | 6.1 |
| 4,096 | 4 | 100, with the cores full | 6,512, 2,326 | over 30 |

A node's calls each second fitted 3.3 × groups + partitions ÷ 10 + 7. For 1,000 nodes, 64 groups and 4,096 partitions that is over 500,000 calls a second, with no users.
The benchmark had 64 partitions, which hid the second term. Idle clusters collapsed at 265, 390 and 479 nodes, because [late reads made more work](two-member-reads.md).
A new gateway was known after 31 s among 300.

## What changed

These came in one commit, `9f0f0e6`, and were not measured apart.

| Cost | Before | Now |
|---|---|---|
| Tokens | Every worker scanned every partition each 30 s | One makes the lap, and reads a table of all partitions in a few calls |
| Health | Every gateway read every group each second | It is judged by real calls |
| Orders and heartbeats | Seven calls a second, all to the first partition | One glance a second, at each control partition in turn, for a signal and the list's edition |
| The list of nodes | Each node read all heartbeats, the more seldom the more there were | One node reads them, and publishes a list |

Backing off from a struggling group was tried first, by itself. One cluster still collapsed, at 399 nodes.

## A thousand nodes

`tessera-lab measure fleet` starts complete nodes together, on four groups and 4,096 partitions. Its first runs found three things that 50 nodes did not show.

| Seen | Cause | Now |
|---|---|---|
| An idle node held 85 MB, so a thousand would not have fitted | The allocator had been given huge pages, with the arena | Only the arena has them |
| 148 of 150 became ready, on a busy machine | A new store's nodes race to write its signing key. One whose write had no clear outcome ended. | It tries again, as for every other step of its start |
| 988 and 865 of 1,000 became ready, and others could not list the cell | Each opened 32 connections to it, where 16 were meant, and the cell's process may have 20,000 files | Four for each core, up to 32 |

Then, with the release build of `c107bfd` on 32 quiet cores, in one run of `measure fleet --idle 20s`:

| | | Target |
|---|---|---|
| Until all 1,000 were ready | 34.9 s | |
| Until all knew all | 37.3 s | 60 |
| Until one more was known | 1.9 s | 5 |
| An idle node's calls each second | 2.97, of which 30% to the first group | 5 |
| An idle node's processor | 3.9 millicores | |
| All twelve etcd members | 2.9 cores | |
| `status` | 0.11 s | 1 |

With 50 nodes it was 2.91 calls, so the cost does not grow with the nodes. Sixty-four groups were not measured. During the start, 91 writes got no clear answer, and were tried again.
