# Renaming a switched repository

## The problem

`move_repo` worked until a repository's switch, and got a 410 after it. A repository's records lie in the partition of its name, its id holds that partition and its owner, and no transaction spans two partitions.

## Options

None but the last was built, so they have no figures.

| | Why not, or why |
|---|---|
| Let the new name point to the old records | The rename is instant, but every later read needs two partitions and so two calls, which are not of one instant. Quotas count by the id's owner. |
| Duplicate, and then delete | A write in between is acknowledged and lost. |
| Reserve the new name, retire the old, and have anybody finish the copy | Our first design. A full disk or a damaged file after the retirement leaves the repository with no name, and no way back. |
| **A fence that can be lifted** | Chosen. |

The fence is the `Retired` record that every write already requires to be absent, so no write gained a condition or a call. The naming of the pending copy decides: it is named or abandoned, never both.
Whoever finds a fence reads which, and ends the old name or lifts the fence. So recovery copies nothing, and needs no worker. Roots are the slow part, since each is pinned and checked, and they are copied before the fence.

`models/rename.pml` has 6.8 million states and 9 planted bugs.

## What was true of a deletion, and is false of a rename

| Assumed | Now |
|---|---|
| A purge, a deletion, a copy or a shard that meets `Retired` may be acknowledged, since nobody can tell | `Store::require_deleted` fails after a rename, and the client is redirected. |
| A backup may copy partitions at any instants | It could see the new name too early and the old too late, and so lack the repository. It [copies both partitions again](#backups). |
| A restore hides again what was hidden, by its id | A hiding is logged for the earlier ids too. |
| A legacy token's limit in one repository goes by its name | The record keeps its name on the hub, and tokens are tried and limited under that. |

## Backups

At first any rename failed a running backup. A backup at full size takes twelve minutes, so a rename every few minutes, by any user, would have left the store with none.

| Option | Verdict |
|---|---|
| Refuse renames during a backup | Users would get 503s for twelve minutes a day, and a dead backup would need a lease. |
| Mend it in the restore | That needs the old records, which the collector may have cleared. |
| Begin the whole backup again | It never ends where it matters. |
| **Copy the two partitions again** | Built. A rename notes its pair of partitions, and a frame in the file says that a partition's earlier copy does not count. |

Renames go on during the second round too. But one between two partitions that are not being copied came after both copies, and waits until either is due. So each round is shorter than the last.
The first partition must be copied before all others, so a rename that touches it costs a whole round: one rename in 2,048 at full size, and one in eight in an embedded store.

The model, once it demanded *exactly* one name, showed a gap in the first design. If the old partition was copied before the fence, and the renamer died just after the naming, nothing was noted, and the backup had the repository under both names.
A rename is therefore also noted between those two steps. The frame needs format level 3; below it, a rename still fails the backup.

## Result

These are single runs of a debug build with an embedded store, on a machine at a load of about 80.

| Files | Commits | The rename | The longest that a read waited |
|---|---|---|---|
| 10 | 2 | 0.3 s | 0.2 s |
| 10,000 | 200 | 19.7 s | 2.1 s |

Fifteen renames in a row, under six writers and a collector with no grace, lost none of 348 acknowledged commits. Each failed about three uploads, whose URLs had ended.
An earlier run of 40 renames, with writers that never rested, was ended by its limit of 280 s and gave no result.

## What a second reader found

Renames were written beside [pruning](pruning.md) and [undelete](undelete.md), so the review looked where they meet. Each of these was found by reading, and has a test. All but one of those were seen to fail without the fix; that for a purge which meets an abandoned rename needs a new gate.
Most are more cases of the table above: code that took `Retired`, or a name's tombstone, for a deletion.

| Fault | Now |
|---|---|
| `migrate verify` took a renamed repository for deleted. A commit that had reached the legacy hub late was neither imported nor reported, and the hub was released. | It follows the id through renames and undeletes, and a rename copies migration's records. So it does for a recovered repository. |
| The file log went by ids. After a purge, a rename and an undelete, a restore purged the file in silence if its pack was missing. And it called a file lost that had been purged under the new name. | The log has the rename, and later events count under the earlier ids. |
| A restore and `check` passed over the files behind a dead rename's fence. The heir's roots usually hid this. | A fence excuses nothing. |
| The marks of returned files stayed behind, so a standing rule at once took what had just been undeleted. | They are copied. |
| A purge that met a fence got a 404 if the rename was then called off. | It gets a 503. |

We first meant to log a rename as an undelete is logged, before the naming. But an abandoned heir would then have made restores ask about files that were rightly purged, and a full cell would have stopped renames.
So it is logged afterwards, and again by the collector.

On etcd and Ceph, with three gateways, nothing else went wrong. After a move to another owner, the old owner's token, signed URL and Xet token were all refused.
In one minute, 14 renames beside three writers, 102 squashes, 53 prunes and 14 collections with no grace lost none of 171 acknowledged commits, and `check --read-data` passed. Sixteen uploads failed with an error.
