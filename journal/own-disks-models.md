# The models of own disks

Packs are to lie on the cluster's own disks, in three copies, with no S3 anywhere. From then on a lost pack is our fault alone, so the models came before any code.
This page says which rules the code must keep, and why each is there.
[Repair](own-disks-repair.md) says where its code goes beyond the models.

| Model | What it covers | States | Planted bugs, all caught |
|---|---|---|---|
| `volume.pml` | Writing, sealing, repair and deletion, under two faults | 1.9 million; 48 million with two repairers | 12 |
| `disk_age.pml` | Empty, old, cloned and swapped disks, and what counts as an absence | 11.8 million | 5 |
| `disk_logs.pml` | Logs on five places, deleting an entry, and replacing a place | 1.3 million | 5 |
| `disk_restore.pml` | A restore after volumes have moved | 7,220 | 6 |
| `disk_return.pml` | Disks that a restore did not find, and that return | 2,760 | 5 |
| `disk_drain.pml` | When a disk may be called drained | 43 | 3 |

## The rules

**A write** is acknowledged once all three holders have synced it, and one has read it back. A seal that arrives while the bytes are being written waits for them.

**A repair** goes in this order.

1. Seal the volume in its record, and then at every holder that answers. A holder that starts reads the record before it takes writes. A spare is born sealed.
2. List the holders that were sealed.
3. Copy what any of them listed, and read it back. An object that no holder can send is skipped only if no pack record, intent or trash entry names it.
4. Put the spare on the record, on condition of the version from step 1.
5. Drop a holder only if two complete holders were listed. A spare that was filled from one listing is a copy, and is not complete.

**A holder erases a volume** only on an order in the record, which names the generation that it holds. It erases nothing for being unnamed, or for want of a record.

**A disk's label** has its id, the last random mark that it saw in etcd, and all that it has made since. At its start and on a timer, the server syncs a new mark, and swaps it for the last in etcd. An empty disk gets a new id, and requests name the id.
An absence needs two holders that have proved their age.

**A log's entry** needs three of five places, and so do its tombstone and a read. To replace a place, close the old list at three places, give the newcomer what those had, and only then publish the new list.

**A restore** takes the highest generation that any disk shows. Disks enter the log before they take a volume, so that it can name those which are missing. A volume's id begins with the store's epoch.

## What the first design had wrong

- **One sealed survivor is not enough.** The design sealed one survivor and copied what it listed. If that disk has lost its last writes unseen, or is a clone while the writer still reaches the original, the spare lacks an acknowledged object, and a sound holder is dropped (`BUG_ONE_LISTING`).
  With two holders gone for good, one listing is all there is. The volume then gets new copies at once, and the silent holders stay on its record until they answer or the operator gives them up.
- **A counter cannot tell a disk from its clone.** By reasoning, not by a model: both write the same next number, and the one that loses the swap then finds its own number in etcd, as it would after a crash. So the marks are random.
- **Our first model of the logs failed with no bug planted.** It let writers use the new list as soon as one place had heard of it. An entry could then lie on the newcomer and two old places, while a reader with the old list asked the other three. It is now `BUG_NEW_LIST_USED_EARLY`.
  The price is that log writes wait between the closing and the publishing, so the newcomer should be filled beforehand and only catch up then.
- **Two rules looked needless.** With two listings required, no object was lost when a restarted holder trusted its own seal, or when the record held none: the second holder's seal stops the write. They matter when only one holder answers. The model now states that directly: no holder takes a write after it has been listed.

## Limits

Each is a `LIMIT_` that `THOROUGH=1 models/check` shows to be real.

- Two holders of one volume that both lose writes since their last mark can hide an object. The timer bounds that window, and [no such copy counts](evidence-for-copies.md) until it has been compared with the third.
- One such rollback can hide a log's entry from a reader who asks only three places. A restore should therefore ask all five.

The models leave out rot, which the pack's own hashes find; a full disk; zones; and authentication. `volume.pml` has one object, and runs its deleter only beside one repairer, because everything together took 62 million states.
