# Collecting a small store

Torture failed with "there were no sweeps" (seed 958010747). On a busy machine, collecting a nearly empty cluster took 6 to 17 s, and a fault came every few seconds. Three collections ended in three rounds.

We had put that down to the load. But the collector was shaped for large stores, where one partition has work enough for 32 calls at once. In a small one each step is a call or two for each partition, and by the code some 600 of them ran one after another.

| In a row | Now |
|---|---|
| Each mark took one partition at a time, and the other steps four. | Partitions that together hold about 32 packs count as one, up to eight. One scan of partition 0 decides that, so a large store goes as before. |
| Each entry of the deletion log was read and checked by itself. An interrupted run left more of them for the next. | Sixteen at once. |
| Deleting, tidying the logs and removing spills took one cell at a time. | Cells side by side. |

Eight times as many batches could each have held four packs in memory, so a node now judges at most 16 objects at once, which is what one run could before.
No order within a partition, or between steps, has changed.

The same seed then had 23 collections and 3 sweeps in its first round, at a load of about 60 and not 100. Those that no fault met took 0.4 to 3 s. We did not measure the three changes apart.
With three cells, two copies and dozens of packs to sweep, a run on that machine still took up to 18 s, spread over all its steps.

Torture counts only the sweeps of collections that end, and makes little garbage. So that failure has become unlikely, not impossible.
