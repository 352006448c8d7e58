# Undelete

**The problem.** Chunks outlive a purge by 22 days, and the manual said that this leaves time to repair a mistake. But nothing could use them: a purge removed the root at once, and the next collection cleared a deleted repository's commits.
A study of real clients lost a published model in this way. With standing rules, files now also go while nobody is watching.

## What is kept

| Option | Verdict |
|---|---|
| Hide the root, and delete it after the grace | Every reader and writer of roots would have to know. And the chunks' own grace would begin only then, so space would come back after 45 days, and not 23. |
| Put the root in its tombstone | Downloads and uploads read tombstones, which stay for ever. A hundred roots of 2 KiB and their locations might also not fit in the purge's transaction. |
| Write it to the file log in the cells | A purge would then need a cell to take writes, and a tiny file's bytes would lie there in the clear. |
| A record of its own, the *remains*, from which nothing is marked | Chosen. No pull or push reads it, and a mark is as it was. |

We first thought that remains must be written in the purge's transaction. They need not be. They only claim that some chunks make up a file, which is true whenever it is written, and an undelete pins and checks like any copy.
So they are written just before, which costs a purge one read and one write for a few files. They may not use the disk's reserve: on a full disk the purge matters more than the way back.

## A repository

To remove the record of the deletion would take one write. But that record stops writers who wake late and ends old URLs, and collectors delete on the strength of it with no condition, perhaps a week later.
So an undelete fills a new incarnation, as a duplicate does, and names it last. That costs a copy of the metadata, and a reading of the files.

The deletion leaves a mark. Within the grace the collector only turns roots into remains, so that the chunks' grace begins when it always did. After it, the collector removes the mark and then the rest. The naming is conditional on the mark and on the name's tombstone.
We nearly let those remains expire by their own date, like a purged file's. A run that found the mark young at its start could then have dropped them at its end, and an undelete would have named a repository with files missing. That is `BUG_REMAINS_EXPIRE_ALONE`.

`models/undelete.pml` has 10,528 states, and each of its seven planted bugs is caught. The simulation races both kinds of undelete against two kinds of collection, a creation and another undelete, halting either side at each call.

A repository with a blocked file could have been refused whole. The operator would then have had to lift the block, in every repository, to get the rest back. So that file stays behind as a purged one.

## Restores

The file log tells a restore that a file which it cannot read was deleted on purpose. After an undelete that is false, and a lost file would be purged in silence.
A file's undelete is logged as any return is. For a repository that is not enough, since the collector may log the deletion after the undelete, and since the file may later be purged under the new id.
So the log names the heir, and a file counts as removed only if every heir has lost it too.

The new id had two more effects. A repository that is made private is logged by its id, so a restore would have made the old one public again: each earlier id is logged too, as after a rename.
And migration's records of what it imported are copied, or `migrate verify` would take a deleted branch for a late write.

## Showing use

`tessera quota show` scans every partition, which is too dear to offer to any user. `tessera usage` follows the owner's index, and scans each repository's roots. The ranking is the census that the dashboard already takes. Neither keeps a total that a push would have to write.

## What a second reader found

- `migrate verify` did not compare an undeleted repository at all, since its id had changed. Its test passed for that reason, and a late commit was lost with the legacy hub. The old id now leads to the new one.
- A purge wrote remains during a rolling upgrade from 020d30f. On a real cluster, an old node's `gc run --grace 0s` then left them, and a tiny file's remains hold its bytes. They now wait for format level 2.
- [Renames](renames.md#what-a-second-reader-found) lost a returned file's respite, and broke the file log's trail.

On etcd and Ceph, files came back after a prune, a rename and a collection. A private repository came back private after a move to another owner, with its tag's message and without its blocked file.
That file was refused under a later name too, until its block was lifted. Renamed and reused names were refused, and `tessera usage` followed each move.

The simulation does not race a file's undelete against a creation. The name is in use then, so the creation is refused at its first read and writes nothing.
A collector may stop there when one of its own answers is lost, but only with an error that asks to try again, as in the other simulations. At first any error passed.
