# A flipped bit in the embedded store

Every record had a checksum over its key and value, and we thought that this settled the matter. A review flipped one bit in the key of a root.
The file became a 404, `check --read-data` and `backup verify` passed, and the next collection deleted its chunks. A checksum protects a record that is
found, and this one was not found. `check` walked packs and roots, so it had no way to notice that a root was gone, and it never read a ref or a tree.

**Why our checks missed it.** Our tests of damage were aimed at objects, at SQLite's log, and at records that a read would find.
None of them tried every part of the database file and then asked for what should be there.

## Proving that a record is absent

| Option | Verdict |
|---|---|
| A checksum in every page, by a layer under SQLite | It needs unsafe code and a rewrite of the whole file, and version 0.1 could no longer write to it. It would not notice a page that is sound but old. Not built. |
| Each record names its successor | It is cheap, because neighbours share a page. But it does not notice an old version of a record, and 0.1 would break the chain. Not built. |
| An index that SQLite maintains | Whatever changes a row through SQL changes the index too. Not built. |
| **A second table of keys and versions, compared on every read** | Chosen. It needs no knowledge of SQLite's format, and is rebuilt if 0.1 has written in between. |

`crates/metadata/tests/damage.rs` flips a bit in each byte of every page's header, and in a sample of the rest. No read may give a wrong answer, and whatever fails
a read must fail `check` and `backup create`. With the second table switched off, it finds a record that is reported absent.

`check` now also compares every record with its checksum, runs SQLite's own check, and follows every ref to its commits, trees and roots. It reads each
table with one scan for each repository, so a history of 50,000 commits costs about a hundred requests for its commits and not 50,000.

## The last tenth of a second

SQLite takes a damaged frame in its log for a torn write, and silently drops the rest. A tally of commits, in a file of its own, notices that. But it was
synced up to a tenth of a second late. So a loss of power together with a flipped bit could lose acknowledged commits without a word. That takes two
faults, but one bad disk can cause both.

| Option | Verdict |
|---|---|
| Sync the tally before the next commit begins | It would halve the rate of commits. Not built. |
| **Sync the tally before acknowledging, on a thread of its own, while the next commit is made** | Chosen. A commit waits for one more sync. |
| Sync the tally beside the commit | The tally could then be one ahead after a crash, and we could not tell that from the loss of the last commit. |
| The same, with the commit's changes in the tally, to be applied again if it is one ahead | No commit would wait longer. It makes the tally a second log, so we left it until the wait is shown to matter. |
| Read SQLite's log ourselves, and tell a flipped bit from a torn write | It would cost commits nothing, but a damaged sector in the last commit looks exactly like a torn one. Not built. |

## What it costs

One engine with 50,000 records of 48-byte keys and 120-byte values, and commits of three records. These are three runs of each in turn, in a debug
build, on a machine that was very busy and whose syncs took about 4 ms. So trust only the commit's wait and the size.

| | Neither | The second table | Both |
|---|---|---|---|
| Median wait for a commit, one writer | 3.5, 4.0, 3.6 ms | 3.7, 4.0, 4.0 ms | 8.0, 8.0, 8.0 ms |
| Commits a second, 32 writers | 1,621, 2,092, 2,664 | 1,030, 1,258, 1,739 | 1,264, 1,057, 1,143 |
| Median wait for a read of 100 keys | 0.64, 0.40, 0.74 ms | 0.72, 0.57, 1.29 ms | 1.14, 0.87, 1.28 ms |
| The file | 12.5 MB | 17.1 MB | 17.1 MB |

A commit now waits for two syncs where it waited for one. If that shows in a push on the embedded store, the fourth option above is the way to win it back.

## What made resolves late

At 52 Gb/s a few more pulls were late than in version 0.1, most of them in a resolve's metadata. We suspected the second sync and the second table. So we
logged every read of 10 ms or more with where it had waited, and every commit that a resolve made. There was no such commit, so the sync was innocent. The host was
busy and the node far past its limit, which magnified the cause. These are the seconds that those slow reads of resolves spent in all, in three runs of ten seconds each:

| | For one of 16 places | For a thread | In SQLite |
|---|---|---|---|
| As it was | 480, 312, 137 | 14, 14, 13 | 11, 3, 4 |
| With threads of their own, and still 16 places | 92, 19, 13 | 6, 1, 3 | 8, 6, 5 |

A read took a place, and then kept it while it queued for one of the 64 threads that also read and decode files. A place that came free went to a task that first
had to be scheduled. So the 16 places were mostly held by reads that were not running. Reads now go straight to the queue of 16 threads that do nothing else.
