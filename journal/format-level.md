# One format level, kept by the engine

## The problem

S3 buckets, blocks and salvages that fail closed are records that 020d30f does not know. Its collector would free what a bucket holds, and its gateways
would serve a blocked file. Yet a cluster must be upgraded one node at a time. A record's own format byte does not help: it stops a node that reads the
record, and these nodes do harm by *not* reading one. Version 0.1 is worse, since it can widen a token even without any new format.

## The options

| Option | Why not, or why |
|---|---|
| A record that nodes check as they start | A paused node never starts again. `BUG_LEVEL_IS_CHECKED_ONLY_AT_START` in `models/format.pml`. |
| A record that nodes poll | Released nodes do not poll it, a timer is no proof, and an idle node already makes 31 requests a second. |
| A new epoch in the cells | It stops the new nodes too, and puts collection on hold. |
| A condition on each commit | Released nodes do not send it, and reads can do harm as well. |
| **Change what every request already depends on** | Chosen. It needs nothing of the old programs, and stops their delayed requests too. |

Only the last was built. The study of metadata had noticed that a new label shuts 020d30f out, as the first step of moving a partition.

**etcd.** All three releases compare the group's label in every request. The level is appended to it, and its random id stays, so witnesses and neighbours still count.
A new node accepts a range of labels, by two comparisons in place of one, and so runs through the change. The level counts only when every group has it.

**SQLite** has no such condition. The level is the file's `user_version`, which new code reads in each transaction. Old code is stopped by renaming a column and a table
that its statements name. The first idea, to rename `entries`, would have been a disaster: an old node runs `CREATE TABLE IF NOT EXISTS` as it starts, and a paused one
would then have read an empty store. A view now holds the name that was given up.

**Backups** name the level in their first line, which old releases compare whole. A takeover raises the level, so restored records are never ahead of it.

There is no record of the level besides these. A second copy would have needed its own order of steps.

## When it rises

Any moment is safe, so heartbeats may choose one. Every node already lists them, which is why this adds no polling. It rises when no older node is listed, or when
none has beaten for 45 s. Heartbeats are compared with their own earlier values, since one fast clock would otherwise shut out a whole cluster.

At first an embedded store waited for nobody, on the guess that its processes are upgraded together. The recorder's `upgrade` and `mixed` acts, begun on 020d30f
(seed 930110), then failed with 454 and 17,864 breaches: the older processes still had clients, and told them that the store was damaged. Both engines now have one rule.
The price is a wait of 45 s for new formats, if an older process was killed and its successor has another name.

Every release calls itself 0.1.0, so the version in a heartbeat says nothing. But 0.1's is shorter than the others'. If one is seen, the level rises at once,
and takes any 020d30f nodes with it. While the level waits, 0.1 is kept from starting by a second spelling of the cell's claim, which only it takes for a later epoch.

## What the real programs did

One run each, on one machine.

| Trial | Result |
|---|---|
| Embedded, each of the three paused while a new node starts | Woken, it is not ready, and answers a read and a write with 500. It calls the store damaged, which is untrue and cannot be changed. |
| Embedded, each started afterwards | It waits for ever, and logs "the store has a newer format; upgrade this node". |
| Each restores a backup of level 2 | Refused. |
| A cluster of 020d30f with one new node | Level 1. Old nodes serve and restart. 0.1 exits as it starts. |
| The last old node is paused | Level 2 after 43 s. Woken, it is not ready, and answers 500. All three releases exit as they start. |
| A cluster of 0.1 with one new node | Level 2 at once. The old nodes are not ready, and answer 500. |
| A rolling upgrade from 020d30f, with open uploads | 629 answers the same at each stage, also through an old node. |

## Stored fixtures

Tests used to play 0.1 by deleting records from a new store, which proves only what their author remembered. Each release has now written a store and a backup,
of about 110 kB together (`lab/scenarios/fixtures/`). One guess was wrong at once: 89b5310 accepts a tag's message and does not keep it.

## What went with 0.1's nodes, and what stayed

The study of open bugs found 30 of 503 bug pages, and 13 of 70 open bugs, to come from earlier releases. It proposed to end upgrades from 0.1, and delete about 510 lines.
But what 0.1 stored must open, so only the care for its running nodes went: its grants, upload URLs, cursors, the wait for its caches, and the shape of `status`.

The two repairs that scanned every partition at every start now run once, and only in a store that 0.1 has served. A node does them before it serves. Refusing to serve until they succeed
was weighed and dropped: both need the legacy hub, and a node that waited for a dead hub would protect nothing, while it kept switched repositories down.

`verify` still reports the histories that 0.1 flattened and the default branches that it missed, since those are facts about stored data. It no longer corrects a default
branch itself, which one stale replica could make wrong for good. The owner or operator does, with `tessera default-branch`.

## The guard's filter

The study suggested a flag that accepts a kernel without seccomp. There is none: it would have kept the weaker tripwires, and the loss that they allow. The guard tries the filter on a
spare thread before it touches its disk or its group.
