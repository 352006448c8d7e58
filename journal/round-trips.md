# The round trips of a cold pull

## The problem

On [separate machines](separate-machines.md) a round trip takes 3 to 5 ms when idle and 20 to 40 when busy, and a short pull is allowed 100. Three quarters of the late pulls were under 8 MB.
Most had no one long wait. They had a sum: 11 to 25 ms for the token, 15 to 40 for the revision, 12 to 30 for the resolve, 18 to 25 for a table, and then 20 to 45 for the bytes.

## Counting them

`each_request_of_a_cold_pull_keeps_to_its_round_trips` sends a pull through a gateway's real routes in the simulation, where every call takes one unit of time. It fails with a list of the calls if a count changes.
Calls to the metadata, the object store and the legacy hub all count. Steering's probe and the hop to a keeper are not in it, and add one each. The token is a legacy one that is due to be confirmed.

*Before* is the same test on the parent of `af719eb`. A gateway has *met* a repository if it served another of its files 100 s ago. It has then forgotten the token and all else that can change.

| Request | Before: not met; met | After: not met; met |
|---|---|---|
| Resolve, public | 4; 2 | **4**; 1 |
| Resolve, private | 7; 6 | **4; 2** |
| Revision, public | 4; 2 | **3**; 1 |
| Revision, private | 7; 6 | **3; 2** |
| The resolve that follows a revision | 2 | 1 |
| Xet's token, and a reconstruction at the same gateway | 0 | 0 |
| A reconstruction at a gateway that knows nothing: public, private | 3, 7 | 1, 2 |
| 64 KiB by Xet | 2 | 1 |
| 1 MiB, plain | 3 | 1 |
| The same, private, at a gateway that knows nothing | 5 | 2 |
| Before the switch: resolve, public | 4; 2 | 3; 2 |
| Resolve, private | 7; 6 | 4; 4 |
| Revision, public | 7; 6 | 4; 4 |
| **A whole private snapshot by Xet, switched** | 11; 10 | 5; 4 |

A cold read now waits for the object store once. **The target of one for a resolve is met only for a public repository that the gateway has met.**

## What each change took away

These come from the test's lists of calls. Only the whole was timed.

| Change | Round trips |
|---|---|
| A root's locations serve a read of any length, and not only up to 512 KiB. Each step that meets a new pack asks for its table and, by an estimate, for its chunks. | 2 for each new pack |
| A resolve guesses its file from the tree that it saw last, and reads that file's records in the same call as the ref. | 1 |
| The name and the ref are read while the token is being looked up. | Up to 2 |
| The legacy hub confirms a due token while its account is read, and the orders are read beside its record. | 2, if private |
| A revision whose every part was *found* does not read the name again to rule out a deletion. | 1 |
| A download's token and its memo of damage are read while its bytes are fetched. Nothing is sent until they have been. | 1 each |
| A pass carries its repository's name and a guess at the file, so a reconstruction reads token, name, alias and root together. | 2 or 3 |
| Before the switch, a revision asks whether anything was purged while the legacy hub lists its files. | 2 |

We had believed that the memo was already read beside the bytes. It was read beside the *making* of their stream, which fetches nothing until it is polled.

The old shortcut put its guessed chunks in the cache before it let anyone have the table. For megabytes, a short read would have waited behind a long one. So a guess is now only a source of bytes for the ordinary fetch.

A URL whose token has ended now makes a gateway begin a read before it refuses. No byte of it is sent.

## What is left, and was not built

- **A repository that a gateway has not met** is a chain: name, ref, tree, root. Each key comes from the record before. A hint under the name, with the id and the tree's top node, would make it two, and would double the bytes of a small commit.
  Fronts could tell each other what they have met, which would make it one for the popular repositories of a cold start, and do nothing for a real hub's long tail.
  Scanning a repository's nodes and roots beside its ref would make it two, but etcd visits a whole range whatever the limit.
- **A token and its account** lie in different partitions. Reading a guessed account beside the token could join an old account to a new token, which is a right that nobody had.
- **The forwarding rule** needs the legacy hub's answer and then the authority, so two is the least before the switch.
- **Notes for old clients** are a read and a commit in their resolve, which [a right answer needs](xet-on-branches.md). The test's client causes none.
- **A long manifest** costs one more for its pages, one for the pack's record, and for a run in the middle of a pack one for the table.

## A cluster on one machine

`tessera-lab bench --cluster --gbps 20 --seconds 10` on 32 quiet cores, with release builds in turn and three new seeds. *Before* is `728f607`. *After* is `af719eb` with two changes to steering, one of which
spares old hf_xet the hop to a keeper. Other work lies between them too, and the host took more from the runs before, so not all of the gain is from round trips.

| | Target | Before | After |
|---|---|---|---|
| % of pulls on time, by the worse protocol | 99 | 80.9, 75.8, 86.0 | **89.5, 81.5, 89.9** |
| The median pull by Xet, ms | | 83, 112, 79 | 64, 82, 55 |
| Gb/s for each busy core | 1.5 | 0.99, 1.03, 1.05 | **1.00, 1.02, 1.01** |
| Migration, as % of the reads | 22 | 17.4, 16.3, 17.1 | **19.3, 17.6, 19.9** |
| Cores: nodes; etcd; S3 gateways; storage daemons | 13.3 in all | 8.4; 3.9; 3.7; 3.5 | 8.2; 4.0; 4.0; 3.5 |
| Fetches from the cell | | 4,812, 5,115, 4,684 | 5,155, 5,362, 4,981 |
| Bytes fetched for each one served | | 0.18, 0.22, 0.19 | 0.20, 0.23, 0.22 |
| Batches of gets sent to etcd | | 15,346, 13,588, 14,898 | 15,269, 13,376, 14,831 |
| Seconds that the host took, with the preparation | | 27, 50, 51 | 25, 21, 22 |

**Both targets are missed.** No pull failed, and no answer was wrong. Of the 347 late pulls, 321 lost most in a GET of chunks or of a table, and hardly any in the metadata. That is [the queue for the processors](busy-cells.md#it-is-the-processors).

**Requests did not become fewer,** only less deep. The engines alone take 11.5 of the 13.3 cores that the target allows, so free nodes would give 1.74. To reach 1.5, everything must cost a third less.
A fetch is 2 MiB at first because downloads read 6 MiB ahead, and `read_ahead = 12MiB` would double it. That [showed no gain](separate-machines.md#the-runs) on separate machines, and was not tried here.
Read-backs are already 4 MiB each. In a run on separate machines, 51,000 of the 83,000 gets were of tokens and their ceilings, which is about what 32 switches [read by their rule](fewer-calls.md#tokens-in-bulk).

A thousand nodes were not measured again. [One run](idle-nodes.md#a-thousand-nodes) of `c107bfd` met that target.
