# More partitions for a store that began embedded

## The problem

An embedded store has 16 partitions, and a restore kept that number. A partition lies in one etcd group, so such a store could never use more than 16 groups.
That is 32 GiB of metadata, where [the full size](../docs/capacity.md#etcd-groups) needs 124. Its steps of collection could be shared among 16 workers at most,
and its buckets of pack records grew 256 times as full as they are sized for.

Changing the number changes where each name and hash belongs. Reading every use of a partition found five kinds of record:

| Kind | Tables | What decides the partition |
|---|---|---|
| A repository's | about 70 | The first two bytes of its id, which are the partition of its name. The name's record and the id's records change in one transaction. |
| Hashed | about 35 | A hash of a part of the key. For an intent, it is in the value. For a hint or a noted download, it is in neither. |
| The store's own | about 45 | It is always the first. |
| Copied to each partition | 3 | Blocks and closed cells. |
| Progress by partition | 11 | Collections, checks, scrubs, drains, and migration's notices. |

Outside the metadata, the file log holds repositories' ids, and the name of each entry in the log of narrowed rights holds a partition. Objects' names hold a run and its count of commits, which a split does not affect.

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Why not |
|---|---|
| Give new embedded stores 4,096 partitions | It does nothing for those that exist. Every block and every step of a collection would make 256 times as many calls on a laptop. |
| Give each repository a new id | Ids are in values of many tables, in signed URLs, and in logs that a later restore replays. After going back to an earlier backup, the log's purges would name ids that it lacks. |
| Keep ids, and look up each id's partition | Several hundred callers take the partition from the id alone, with no store at hand. |
| Split while serving | A pack's record, intent and trash change in one transaction, and a mark assumes that no record moves under it. Each safety model would need a second placement. |
| **Leave repositories where they are, list their names, and move all else, during a restore** | |

Leaving the embedded engine is a restore already, so this adds no stop. A restore never writes to the old store, keeps nodes out until it ends, and can be run again. So it needed no new protocol for crashes.

What is given up: repositories under earlier names stay in 16 partitions. At 4 kB a file and 2 GiB a group, they have room for 8 million files. A rename moves one.

## How each difficulty is met

- **A wrong or missing rule would lose records silently.** So a test fails for any table that has no rule, and a split first checks each record against its rule with the *old* count. A wrong rule passes that for one record in 16.
  A trial build also checked every commit of some 360 scenarios and of torture against its rule. They wrote about 150 tables, and broke no rule.
- **Hints** are placed by a chunk's whole hash, and their keys hold half of it. Dropping and rebuilding them would read every pack's table. A store that has been split places them by their keys instead, and noted downloads too.
- **Progress.** Saved collections, checks, takeovers and drains already carry an epoch, which a restore raises. Offers of shared work and the scrub's cursors do not, and are dropped. Notices point at queues that do not move.
- **Going back.** The logs then name partitions that the old store lacks, and reading one was an assertion. They now read as empty.

## Cost

A split reads the backup two more times than a restore does, and holds up to 64 MiB of it while it sorts. A split of a large store has not been timed.

## What we had wrong

- That a split could be a function of the keys alone.
- That each table has one kind of key. `recent` has two, and no fixture holds it. The check against the old count refused the first store that did.
- That a noted download could stay with its repository. It is filed under the name that the client used, which need not have a record.
