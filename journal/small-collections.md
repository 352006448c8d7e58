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

## With 4,096 partitions

On 264 machines, before this change, a collection of 22,401 packs had not ended after 200 s. That is five packs for each partition, so it was a small store too.
On one busy machine, with five nodes, collecting an *empty* store of 4,096 partitions took 78 s before the change and 19 s after, in one run each. It makes one mark, where a store with garbage makes two.
So that run was most likely slow, and not stuck. We have no log of its steps, and did not repeat it with its data or its dead worker.

`tessera gc status` does not show a run's progress. `TESSERA_LOG=info,tessera_collector=debug` logs each step as it begins.
