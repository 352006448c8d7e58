# Backup, and what a restore may promise

## The problem

Objects are immutable and the object store keeps them. Only the metadata says what they are, and it
lies in up to 32 etcd groups that share no clock and no transaction. A backup must be taken while
they run. Then two things go wrong after a restore:

1. The backup names objects that compaction has since replaced, so old files are unreadable.
2. The bucket holds objects that the backup never heard of. To the collector they are strays, and it
   would delete the only copy of everything uploaded since.

[docs/operate/backup.md](../docs/operate/backup.md) states the guarantee. This page says why it is built so. The
options were weighed by argument, and only the chosen ones were built.

## How to copy

| Option | For | Against |
|---|---|---|
| `etcdctl snapshot` of each group | Nothing to write | A group holds both roots and pack records, so in any order some root is newer than its pack's record. SQLite needs another way. It restores only into the same groups. |
| Stop writes meanwhile | One instant | Pushes never stop. |
| **Scan through the three calls, pack records last** | One way for every engine. It is also how a store moves to more groups, or to buckets. | Not one instant. It reads pack records twice. |

One instant is not needed. A repository lies in one partition, and one scan copies a partition as of
one instant. The only references between partitions that a promise rests on lead to pack records,
which are always written first. So they are copied last.
`a_backup_under_writes_has_the_target_of_every_reference` shows it.

## Packs that have moved

Collection could keep every object that any backup names. It would then have to know of every backup,
and a forgotten file would stop it for ever. Instead the restore lists the cells. An object's name
gives its pack, and its table says which chunks it holds, so each record can be pointed at the
object that holds those chunks now. The price is one listing of every cell.

## Objects that the backup never knew

A grace period would rest on a clock, and on an operator noticing in time. So a restored store is
*held*: it serves reads and writes, but collects nothing until `tessera backup release`.

The old store is the other danger. If it comes back, it takes the new one's objects for strays. So
each bucket names its owner, a restore claims it with a later generation, and a collector confirms
the owner before each run. The same check stops a node that was pointed at an empty etcd.

## Cost

One etcd group with its share of the full-size pack records and hints, 6.25 million, by
`tessera-lab measure etcd-group`. One run each, on a busy machine, with no other calls meanwhile.

| | Bucketed | One to a key |
|---|---|---|
| The file | 0.72 GiB | 0.72 GiB |
| Making it | 23 s | 67 s |
| Loading it into a new group | 64 s | 163 s |

One command does all the groups, four partitions at a time. At these rates 32 groups would take 12
minutes to copy into 23 GiB, and about half an hour to load.

## What it does not do

Uploads after the backup are kept as packs, but no command makes files of them again: the path, the
owner and the SHA-256 were in the lost records. The listing of 18 PB's cells has not been timed.

## A partition in pages

A partition used to be one request, because one scan is one instant. A review tried a dataset of 6,400 commits that each touch 32
folders: the backup failed under load, stalled a reader for 12 s, and took etcd to 11 GiB. Separate scans would tear a
repository's records apart, and reading again until nothing has changed might never end under steady pushes. Both engines can already
hold an instant, so `Engine::scan_pages` asks them to: etcd reads each page at the first one's revision, and SQLite keeps one read
transaction open. The conformance suite changes records between the pages.

`tessera-lab measure long-backup` then built that dataset on a real group, and showed that we had guessed wrong about etcd. It visits every key in a request's
range, whatever the limit, so the pages of one partition cost the square of its length. At 6,400 commits the backup outlasted the five minutes of history that etcd
promises to keep, and succeeded by luck. Now each request's range ends a few pages ahead, at a key guessed from the page before.

| Commits | 400 | 1,600 | 6,400 |
|---|---|---|---|
| Records | 47,000 | 211,000 | 947,000 |
| Pages, and the largest in MiB | 36, 3.0 | 154, 3.7 | 688, 3.6 |
| Seconds, with each range to the partition's end | 1.8 | 31 | 390 |
| Seconds, now | 0.5 | 4.7 | 32 |
| A reader's longest wait, ms, before and now | 82, 10 | 329, 89 | 640, 258 |
| A member's memory in GiB, and what the backup added | 0.25, 0.02 | 1.0, 0.13 | 3.1, 0.23 |

These are single runs of a development build, on 32 cores at a load of 80 to 150 and with etcd's files in memory, so only the counts and sizes are exact. `tessera check` still
reads a partition with ranges that run to its end. It has no deadline, but is slow on such a dataset.

## Correction: packs are not the only targets

This page said that the only references between partitions lead to pack records. That was wrong. A repository made during a
backup was restored and never listed, because its owner's index lies in another partition, which had been copied earlier. We then
went through every table that relies on another partition:

| Record | Relies on | Now |
|---|---|---|
| A root or a pin | Pack records | They are copied afterwards, as before. |
| A repository | Its name in its owner's index | The index is copied afterwards. |
| A switched repository | The aliases that lead to it | They are copied afterwards. |
| A token | Its user | Users are copied afterwards. |
| The migration's note that a listing of the legacy hub is done | The records and jobs that the listing made | The first partition, which has the note, is copied before any other. Four partitions used to be read at once. |
| A job | Its notice on the board | Nothing is needed: the patrol finds a job that has no notice. |
| A hint, a grant, an account's recent files | Packs and roots | Nothing is needed: they are checked when they are used. |

The claim with a later generation, described above, was not enough either. [One store owns a cell](ownership.md) replaces it.
