# Rates without the metadata store

## The problem

All nodes share the operator's `migrate rate` and `request-rate`. A rate was divided into lanes, each a record in etcd, and a node booked a tenth of a second of one with a read and a synced commit.
That is one commit for each 20 MB that migrates, whatever the size of the files. In a traced run at 3 Gb/s, the rate and the orders made 332 of about 3,100 commits. At 56 Gb/s of migration it would be 350 a second.
A lost booking loses nothing, so none of them needs a disk.

## The options

| Option | Why or why not |
|---|---|
| Longer slots | Tried in the study of metadata. Migration fell to 19.4% of reads, where the main job needs 22. |
| The node that publishes the members divides the rate by the demand in their heartbeats | Not built. Heartbeats come every five seconds, and a small file's copy lasts a tenth of one, so shares would always follow stale demand. |
| An even share for each worker | No calls at all. But one busy worker among a hundred idle ones gets a hundredth of the rate. It is now the fallback. |
| **One gateway keeps the bookings in memory** | Chosen. |

The keeper is the first ready gateway in the list of members, which every node has anyway. A booking is one signed request to it, for at most 20 MB or ten requests, and the answer is how long to wait.
So the lanes are gone, with their lost races, and with the rule for nodes whose clocks are wrong. A single node asks its own memory.

## What it costs

- A new keeper starts with an empty ledger, so each node may copy one booking early.
- While the keeper does not answer, each worker holds itself to an even share, and asks again every two seconds. A frozen keeper delays one booking in each of those by half a second.
- Nodes of 0.3 still book in the metadata. During a rolling upgrade the two kinds of node together can therefore reach twice the rate.
- At 56 Gb/s the keeper answers 350 small requests a second. That is arithmetic, and has not been run.

`any_number_of_nodes_share_the_whole_rate_evenly` checks 1 to 200 nodes in virtual time.
