# A disk server joined a clone of the store's etcd

**How it showed.** A disk server was given the address of a fresh clone. After two marks there, the original refused its disks as newer than itself.

**Found by.** A reading of the proof of age, as a known limit.

**Cause.** A clone has the store's id, epoch and marks. Nothing that it holds tells it from the original.

**Options.**

| | |
|---|---|
| Compare with the checkpoints, as a node does | They lie in the places, which answer only once their disks have joined. |
| Keep etcd's addresses in the label | Members move, and a restore changes them all. |
| Compare the other disks' counts of marks with the store's | A label lags its record by one mark, so the disk could be lost to the original before any other showed the clone. |
| **Make one mark, and ask the other disks whether they see it** | Chosen. The label still has the mark before, so the original takes the disk back under its id. |

**Fix.** Until another machine's disk has seen one of its marks, a disk asks up to five of them before and after each mark (`disk/src/holder/same_store.rs`). If two disagree and none agrees, it stays unproved, and says why.
It must ask before the mark too, or a restart would make the second one.

**Test.** `a_disk_that_is_given_a_clone_of_its_store_refuses_it_and_can_return_to_the_original`, `a_disk_that_starts_first_and_on_a_clone_leaves_it_once_the_others_are_up`, and `models/disk_clone.pml`.

**What is left.** With no other disk up for two marks, or with several servers that start together on the clone, they still join it. That is also how a whole store moves.

**Could the clone's collection delete the original's packs?** Which etcd a disk server has makes no difference to that. A clone's nodes find the disks in their own records, and a disk deletes for whoever has the second key.
The guards are those of an S3 cell: a node compares its etcd with the checkpoints in the places before it starts and before it deletes, and keeps an object whose pin is newer than its metadata.
`a_node_of_a_copy_cannot_collect_the_packs_on_the_originals_disks` shows that on real processes: once the original has written, the clone's node does not start.
A clone whose node starts first, while the original is stopped, is the store from then on, and collects like it. What a joined disk added was that it obeyed the clone's orders to erase whole volumes, with no such comparison of its own. [It no longer does.](disk_obeys_a_clone.md)
