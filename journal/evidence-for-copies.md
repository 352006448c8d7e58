# A copy counts only on evidence

## The problem

A copy counted as sound until somebody remembered otherwise. Restarts lived in the leading worker's memory, failed listings were dropped, and a failed scrub was logged while its cursor went on.
Four tests with real processes each left a pack with two copies for good, while `disks list` said that none was short. The operator, who may then lose two disks, lost the file.

## The design

Two tables hold the evidence, from format level six on.

| Table | Holds | Written by |
|---|---|---|
| `disks-compared` | For each disk, the start at which it was last compared. No entry means never. | The leader, after it has stored that comparison's doubts |
| `doubted-copy` | For one copy, what must be checked, what failed, and when its disk was first and last at fault | A comparison, a scrub, or a read that meets a gap, or damage that it cannot have mended |

A copy counts if its disk answers, its start is the compared one, and it has no doubt. One function checks a volume, for the scrub, the comparison and the retry of a doubt.
A doubt names up to 16 objects, so a lost call costs one more read and not one of 64 GiB. It is tried again after a pause that doubles. If the disk is still at fault after `repair_after`, the volume moves, and that disk is its last choice for 30 days.

A disk also writes its start into its own record, so the list shows a restart while no worker runs. Below level six each worker keeps both tables in memory, and so compares every disk when it first leads.

`models/volume_evidence.pml` has the rule and seven planted bugs. It takes 731,471 states and two seconds. It is a file of its own because its states would multiply those of `volume.pml`.

## What else was considered

These were reasoned about, and not built.

- **Calling a failed holder incomplete** needs no table. But it seals the volume for one lost call, and a repair needs two complete holders, so a fault that three share would hold it up for ever.
- **Keeping the evidence in the disk's record.** An older disk server drops unknown fields with each mark, so a rolling upgrade would compare it every minute.
- **Counting uncompared copies in `one_copy` and `no_copy`.** Those page an operator, and every upgrade and restore would set them off. They count holders that answer, and only `short_of_copies` asks for evidence.
- **Holding a repair up while both its witnesses await a comparison.** See [what is left of that bug](bugs/two_unseen_rollbacks_hide_a_pack.md).
- **Letting one compared holder suffice for a repair,** which would end the wait for `give-up` after two losses. A clone can be compared while a writer still reaches the original, so that is unsafe for an open volume.

## Wrong guesses

The first version read a witness's evidence after the listings. The witness could lose the object, be listed, and be mended and recorded in between. That is `BUG_EVIDENCE_READ_LATE`.

It also moved a volume once its doubt was older than `repair_after`. Reading a full volume again takes 23 minutes, so a restart in the middle of a scrub would have moved one. The time now runs from the first failure to the last.

## Costs

- The leader makes one more read and one more scan of a short table in each round.
- The first comparison lists each copy three times, once for each holder. Four disks are compared at once, or one in sixteen, with four volumes each. It has not been timed on a large cluster.
- A comparison sees names and lengths. Wrong bytes of the right length still wait for a read or the scrub.
