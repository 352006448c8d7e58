# Repeating removals after a restore

A restore [made purged files and deleted repositories public again](bugs/restore_serves_what_was_purged.md). It must repeat them, but a wrong repetition loses an acknowledged file.
None of the options below was timed.

## When to log

| Option | Outcome |
|---|---|
| Before the effect, as a hiding is | A purge can still be refused after that, and a restore would then take a file that nobody lost. A hiding can afford that; a purge cannot. |
| Before and after, and ask about an entry without its end | Two writes, and a question after every crash during a purge. Yet such a purge was never acknowledged, so forgetting it breaks no promise. |
| After the effect, before the answer | Chosen. An entry is always true. If its node dies first, the collector logs the tombstone within a day, and a restore repeats that too. |

A slow cell is waited for, for about 20 s: the simulation found that one try of 5 s failed a purge just after a stall had ended. If no cell takes the entry, the removal stands and gets a 503. To refuse it beforehand would keep a secret public during an outage, and keep a full store full.

An undoing is the other way round. It was already logged before its effect, so that no purge excuses the loss of a file that has come back. Now it is also confirmed afterwards.
An attempt without its confirmation is the one doubtful case, and goes to the operator, as does a damaged entry. `models/removals.pml` has five planted bugs.

## Order without clocks

Entries name tombstones by their times, and nodes' clocks differ. So a tombstone is now dated after the root or tombstone that it replaces, and a root after its tombstone.
A rename or an undelete [keeps the dates](bugs/restore_repeats_a_purge_that_was_undone.md) of the tombstones that it copies.

## What is not repeated

- **A pruned file that a branch or tag has in the backup.** The restore forgets the commits that outdated it. To repeat that prune would leave `main` without its weights, to save space.
- **Branches and tags.** They are writes like any other, and their bytes stay readable in older commits anyway.
- **S3 keys and buckets.** We weighed logging them again, and did not build it, since no log can tell these apart:
  - A deletion by mistake. A bucket has no undelete, so a restore is its only way back, and repeating the deletion [was a bug](bugs/restore_deletes_a_bucket_once_a_collection_has_run.md).
  - A rotation of checkpoints, or a move. The restore forgets the new object, so repeating the deletion leaves neither.
  - A secret. A bucket is never public, and a purge by hash is repeated there.

  Each deletion would also wait for a cell, and a busy lock file would write millions of entries.

## Squashes

The backup may lack the commit that deleted a secret as well as the squash, so a squash alone does not hide it.

| If refs reach a dropped file again | Outcome |
|---|---|
| Squash, and no more | The secret is public at the head. |
| Leave those files out of the new commit | Weights that were replaced since the backup are dropped files too, and their successors are forgotten. The model would look whole without them. |
| Ask the operator | Every restore of a store with one such job would stop, and the operator cannot tell weights from secrets. |
| Make the repository private, and name it | Chosen. Nothing is lost, and its owner publishes it with one call. |

The entry lists what refs reached and not what was dropped, since it then also covers a tag or a branch that was deleted before the squash. A repository that the backup has as deleted or unswitched cannot be squashed, and is made private.

## The legacy hub

It keeps what is removed after a switch, and a backup may be from before that switch, or lack the repository. So entries carry the hub's `_id`.
A purge becomes a tombstone in the purge index, and a deletion a switched tombstone under the name (`hub-takeover/src/purge/after_restore.rs`).

A URL that the hub has signed names no repository, and gateways refuse those from the first order to switch. A restore can forget that order, so they also refuse them after any restore.

## Several restores

A restore of an older backup goes on under ids that a newer backup has left, or imports a repository anew. The first version looked only at the id that the records have, so a second restore served a file that had been purged in between.
Removals are now followed to the renamed incarnation, and merged by the hub's `_id`. What a later store undoes under an earlier name is [undone under the later ones too](bugs/second_restore_repeats_an_undone_removal.md).

## Room

A bucket's quota does not tell a log from a pack. Each bucket holds eight objects of 8 KiB, and a writer that finds it full deletes one. Workers replace them every ten minutes.
An entry with all its facts in its name would need no bytes, but one purge can name 50,000 files. Ceph's quotas lag, so a bucket can be further over than the spare room; the purge then gets its 503, and collection still frees the space.

## A restore as a way to undo

Restoring a backup was a way to undo a mistaken deletion. `--bring-back` keeps that, and is logged, so that a later restore does not repeat the removal after all.
