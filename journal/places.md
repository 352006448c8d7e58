# The places: logs on five disks

A restore must read the claims, the logs and the scheduled backups when etcd is gone. On S3 they lie in each cell's bucket. On own disks they cannot lie in volumes, whose holders only etcd knows.
`models/disk_logs.pml` had settled on five named disks, three for a write and three for a read. This page is about what it took to build that as one `Bucket`, so that everything above it stays as on S3.

## The model was too simple in three ways

**Names are written again.** The model has one entry, which is written once and deleted once. We read the callers:

| Caller | What it does |
|---|---|
| etcd's checkpoints | Overwrite one name twice a second, and write and delete a new imprint each time. |
| Claims | Write a deleted epoch again and delete it again, to clear Ceph's ghosts. A move's claims come and go. |
| The deletion log | Writes a deleted entry again, for the same reason. |
| Spare room | Deletes eight fixed names, and writes them again. |
| The logs' check, and etcd's addresses | Overwrite an entry. |

So a tombstone cannot simply win. Each name is a register with ordered versions: a write first reads a quorum, and then writes a greater version. That is two round trips and ten calls for an entry.
A version from the clock would save one trip, and would let a node whose clock is behind lose an acknowledged write.

**Tombstones must go.** Imprints alone leave 170,000 a day for each etcd group. The model drops a tombstone once no place has the entry, but it has no request that arrives late. Here a write is acknowledged at three places while its other two calls are still on their way.

| Option | Why not, or why |
|---|---|
| Drop tombstones after a day | A promise would rest on a clock. |
| Make each list a volume, seal it, and copy what lives to the next | It needs nothing new of a disk. But it copies every backup each time, and writes wait meanwhile. |
| A *floor* at each place | Chosen. A sweep gives a tombstone to all places, and then forgets it in a request that raises the floor. A write from below the floor is refused, and new versions begin at it. |

A sweep runs every ten seconds, and lists only tombstones. While a place is away none can go, so it is dropped from the list after 30 s.

**Lists may have three or four disks.** A write still needs three, so a read or a closing needs only one or two, and those need not meet. A reader could then ask only a place that was cut off when it was dropped.
Reading a majority would mend that, but a list of four could then not be read, or else not be replaced, after losing two machines. So a read with fewer than three answers asks etcd afterwards whether its list is still the current one. With five disks no read needs etcd.

## One call, and not the disk's own

We first meant to build on the disk's `put`, `list` and `get`, with the version in an object's name. A read would then be a listing and a fetch, and both the closing and the floor would need a second look after each write.
Instead a disk has one more call, which carries opaque bytes to a *shelf*. The shelf keeps its index in memory, and checks the list and the floor under the same lock as the write. The whole protocol is then in one crate, which was tested before any disk existed.

## Changing the list without etcd

etcd orders the changes of one store. But a restore may have to end a change that was under way, while the old store's worker still runs. So a change first gets a promise from the places, as in Paxos, and closes every rival list that they name (`models/disk_lists.pml`).
A list's number begins with the store's epoch, and a restored store changes the list once, so the old one can never outbid it.

Newcomers are filled before the closing. The price is that they may hold an entry whose tombstone has been swept since, so the catching up also removes from them whatever the closed places lack.

## What the checks found

The random schedules in `crates/places/tests/` run writers, readers, two sweepers and two changers over links that lose and delay. They passed 16 seeds at once, and we took the code for right. It had two bugs.

- **Seed 345** [lost an acknowledged write](bugs/first_attempt_outranks_a_later_write.md). A deletion's first attempt left a tombstone with a high version at one place. Its second attempt did not hear that place, found nothing to delete, and succeeded. The next write got a lower version, and the tombstone later won.
  Attempts now remember each other. 3,000 seeds passed after that.
- **The model, written after those 3,000 seeds, [failed with no bug planted](bugs/read_across_a_sweep_finds_deleted_entry.md).** A place answered a read before it got the tombstone, and the others answered after the sweep. We had argued that such a read overlaps the deletion, but it can begin after that was acknowledged.
  A read that meets a higher floor, and an entry that fewer than three places have, now begins again. The schedules had missed it because it needs a slow read, a place that missed the deletion, and a whole sweep in between.

Two planted bugs needed over a hundred seeds, so they have scripted tests instead.

## Limits

- Two stores with different etcds can both change a list of three or four, if they reach different disks of it. The places alone order only lists of five.
- A place that loses its last minute's writes unseen can hide an entry from a node's read, until the comparison that runs every five minutes. A restore waits for every place that answers.
- A listing is held in memory, and a change lists all entries while writes wait. We have not timed that with a large log.
- Whoever has the first key can remove entries, since gateways remove imprints.
