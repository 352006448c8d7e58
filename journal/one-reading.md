# A pull is the file's migration

## The problem

A file that was pulled with hf_xet and then migrated crossed the legacy link 2.9 times: once for the check of its hash, once for the ranges, and once for a worker.
Each further gateway added a check. The check used one connection, so a first `hf download` of 2 GB from a hub that gives 100 MB/s a connection took 24 s.
Its SHA-256 ran on serving threads (0.12 of the main job's 2.5 processor seconds for each GB), and each block was then hashed twice more with BLAKE3.

Six pieces of code read a whole file, each with its own limits and its own memory of the outcome: the relay of a whole file, the cache of small files, the check,
the reading behind a held last part, the copy for `git push`, and the worker's copy. [We had once rejected](unswitched-reads.md) converting a file while relaying it,
since that would tie a download to the speed of conversion.

A prototype, in one process and with whole files in memory, measured this for 2 GB:

| | Download, s | Times over the link |
|---|---|---|
| `020d30f` | 24.0, 23.6 | 2.93 |
| One reading on one connection, which ranges follow | 21.9 | 1.00 |
| Eight connections, and no byte before the verdict | 5.2, 5.0 | 1.00 |
| Eight connections, which ranges follow | 3.7, 3.7 | 1.00 |

It also found that one reading alone does not cure the main job's late ranges: SHA-256 of 200 MB takes 126 ms, and a short range has 100.

## The design

All six are now `crates/reading`. `models/reading.pml` has its rules, with eight planted bugs.

1. **A reading goes only as far as someone asks.** A pull asks at its own speed, a check asks for all, and the import asks at the migration's rate. So the rate limit never slows a
   user, and a client that takes 1 MB of 200 GB causes no unlimited copy.
2. **Each block carries the state of the SHA-256 after it.** That one fact replaces three mechanisms:
   - The store takes the state, and does not hash the file again. It still compares the final hash itself, and that each block goes on from the last.
   - A follower that falls out of memory, or whose owner dies, goes on alone from its last state. So its end still depends on the hash of the very bytes that it was sent.
   - Two states check the stretch between them, so a sound reading yields hashes for later ranges for nothing.
3. **Nobody waits for a follower.** The reading waits for its import only while that keeps 100 MB/s, and never in the first 128 MiB.
4. **A claim in the metadata names the node that imports a file.** Other gateways follow it through a signed call, and workers wait for it. It only spares work.

## The options

Those without figures were weighed, and not built.

| Question | Passed over | Chosen |
|---|---|---|
| Where do the bytes wait? | A spool on disk: a write and a read of every byte, and no room for 200 GB. The packs stored so far: they have no manifest yet, and do not exist before the start. | A window in memory, then the root, then a second fetch that is compared. |
| Do ranges follow before the verdict? | It saved the prototype 1.4 s. But if the owner dies after sending a wrong part, the next reading is sound, and the download ends well. The old code stopped that. | Only where ranges were unchecked before: over 32 GiB, or a hub that needs over a minute. [Later](migration-waits.md), Xet's fetches too. |
| Who owns a file? | Rendezvous hashing needs no commit. But workers are no gateways, and would send all of the migration through one. | A claim, for files over 10 MiB, and never on a lone node. |
| How is a dead owner found? | Heartbeats cost a commit every few seconds for each copy. | Whoever finds a claim calls its node, which says twice a second that it is waiting. |
| Is a reading shared that stores nothing? | No root would ever relieve its node of all the others' pulls, and a read would write before the start. | No. Before the start each gateway checks for itself, as it did, unless storing is allowed. |
| Does the follower's gateway hash a whole file again? | 0.63 processor seconds for each GB. | A CRC on each frame, at 0.02. |
| How many connections? | Always 16: on a link that is full, the first part comes 16 times later, and clients time out. A hub that ignores ranges would send each file hundreds of times. | One for a worker. For a pull 4, and one more for each part that takes under a second. That [lost packets](migration-waits.md). |
| Do stored pulls count against the rate? | If not, the migration's total has no limit. If they wait for it, the import falls behind and fetches again. | They are booked afterwards, for up to two seconds. |

Migration already took each strand's newest file first (`Course`), so that needed no change.

The count of relayed parts (`relayed_parts.rs`) stays. It tells a download of a huge file from a few long ranges, and must outlast the owner.

