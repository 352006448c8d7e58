# A disk erased a volume on a record's word

**Found by** a reading of the journal, as what was left of [a disk that joins a clone of etcd](disk_joins_a_clone_of_etcd.md), and of [the second key](../own-disks-holes.md).

**How it showed.** A record that ordered all three holders to erase emptied them at their next look at it. Any gateway can write such a record, and so can a worker on a clone of etcd.
That worker compared nothing with the checkpoints first, although a collection does before each deletion.

**Cause.** A holder believed its metadata store in everything, and a worker passed on whatever orders it found in a record.

**Fix.** An erasure now has the guards of a deletion.

- A holder erases only if a caller with the second key names the same stay as the record (`disk/src/holder/following.rs`). Otherwise it stops being a holder, and keeps its files.
- A worker names only the stays that its own repair has just ended, after comparing the listings (`repair/src/refill.rs`). It withdraws any other order. That disk then offers its copy, which is compared like any.
- Before that, the worker confirms that the cell is still its store's, and that its metadata is not behind the checkpoints.

`models/disk_return.pml` has the forged orders.

**Not chosen.**

| | |
|---|---|
| Any `follow` with the second key erases | Workers call that all the time, so a forged order would only have to wait. |
| The holder asks the other holders first | A forger can register servers of his own, since a server proves only the first key. |
| etcd's identity in the label | A copy of its disks has the same. |
| A grace before erasing | A drain or a full disk would wait for it, and nobody would look meanwhile. |

**Tests.** `repair/tests/repair/erasures.rs`, both of which failed before, and `an_order_in_the_record_erases_nothing_until_the_second_key_repeats_it`.

**Cost.** Each move reads the claims and every group's checkpoint once more. While the logs or a group are down, a moved volume keeps its old copy, so a drain waits.
A new disk server erases nothing for a worker of 0.4. It offers those copies again, and they go once a new worker leads.

**Left.** A clone whose node starts first, while the original is stopped, is the store from then on. That is also how a store moves, and an S3 cell does the same.
Whoever can write etcd can still remove files' records, and a worker then collects their packs after the grace. No rule of a disk can tell that from a purge.
