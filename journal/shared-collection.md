# Sharing every step of a collection

## The problem

Only the mark was shared. One worker scanned every pack record twice, listed every object and made every compaction. By the [capacity plan](../docs/capacity.md) the scans alone
were 80 minutes at 18 PB, and compaction went at one worker's rate however many there were.

## Options

| Option | Verdict |
|---|---|
| Let each worker run a whole collection on its own partitions | Each would need its own mark of the whole store, after its own note. Not built. |
| A job for each step and partition, with no owner | The order of note, mark and sweep would rest on barriers between leases, which is a new protocol. Not built. |
| **A helper is a resumed run that covers a few partitions** | Chosen. `models/gc.pml` already lets a run go on elsewhere from its saved note and marks, any number of times. |

A step goes on alone for ten seconds, or [for one in a run that has proved long](small-collections.md#with-4096-partitions), so a small store never shares. The run then stores its progress as an object and offers up to 256 stretches. A helper loads that once, calls the same function
as the run would, and stores what it has added: its notes, its counts and what it has not used of the cap.

## What needed care

- **The cap.** Each stretch carries an equal part, which the run gives up beforehand. A helper that runs short hands its stretch back, and the run does it with all that is left. Asking a shared
  counter for each pack would have been a commit for each deletion.
- **Stopping a run must stop its deletions.** A mark's offers can lie for days, since marking harms nothing. These are renewed every three seconds, and are void after fifteen.
  A helper finishes the stretch that it has, and obeys a pause even for a run that was started by hand.
- **The run waits for helpers,** unlike a mark. It would otherwise repeat their compactions, and lose their counts. After 30 s without news it does what is left.
- **Strays are found by listing,** which has no partitions. A listing that outlasts its ten seconds begins again as 256 listings of folders, dealt out over the partitions.

## Left over

Copying purges to the file log and tidying the deletion log stay with the run. They grow with what was removed, and not with the store.
The run also keeps the check of the metadata's replicas, which does grow with the store, the listing of damaged files after a pack has recovered, and all of a dry run.
Passing hints on and checking damaged packs are shared from format level three, since an earlier node could not read such an offer.
What a helper did before it died is missing from the report. Each helper loads the whole note, which can be 200 MB.

**No gain was timed on a large store.** Tests show that helpers do all thirteen steps and keep to the cap, and a helper takes a stretch in about one schedule in thirty of the simulation.
On two real nodes, a run that was held to one deletion a second ended 90 in 33 s, since the other worker took 11 of 16 stretches at its own rate.
