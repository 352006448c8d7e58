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

On [264 machines](264-machines.md), before that change, a collection of 22,401 packs had not ended after 200 s. That is five packs for each partition, so it was a small store too.
The change took an *empty* store of 4,096 partitions from 78 s to 19 s on one machine, and we guessed that this was the cure. It was not: an empty store has no marks, and loopback has no delay.

We reproduced it twice, with 4,096 partitions, four etcd groups, 22,400 packs of 4 KB, 1,400 of them garbage, no grace, and round trips of 20 ms.
`crates/collector/tests/distant_engines.rs` does it in virtual time. There a write takes two round trips, a node has 32 scans in flight to each group, and the engines are otherwise infinitely fast.
The other used real etcd and Ceph, behind proxies that delayed each byte.

### Causes

1. **Each helper's marks were read again for every partition.** A helper hands over one object for each stretch, with a section for each partition. With 118 helped stretches, one pass over the packs
   made 483,000 GETs, nearly all for an empty section. So more help meant more reads. The run now reads each small object once, into memory. A large one is still read by section.
2. **Too few partitions at once.** A run scans each partition 26 times, and took at most 32 partitions at once. A helper took four. A shared mark and a dry run's took one. Now each takes up to 128, which fills a node's lanes to four groups.
3. **The run took in its helpers' results one at a time,** and saved its progress after each. That cost as much as doing the stretch.
4. **Every step began with ten seconds alone.** Now, once a run is ten seconds old, a step is offered after one.
5. The log of purges scanned three nearly empty tables partition by partition. It now reads hundreds of partitions in a call.

### In virtual time

| | Before | After |
|---|---|---|
| One worker | 226 s | 33 s |
| 16 workers | 156 s | 33 s |
| Their GETs of marks and progress | 1,144,509 | about 100 |
| A dry run | 183 s | 7 s |

The floor for one worker's 23 remaining scans is 23 x 4,096 / 128 x 20 ms, or 15 s. Of the other 18, tidying the deletion log takes 6, hints 5, the sweep 3 and the listing 2.
Sixteen workers gain nothing here, since no step lasts much longer than it takes them to hear of it.

Each change was also taken out alone, with 16 workers. The first two rows were measured before change 3.

| Change | Where | Without | With |
|---|---|---|---|
| 1 | At most 32 partitions at once, so that marks are shared | 84 s, 895,805 GETs | 79 s, 1,130 GETs |
| 2 | 32 partitions against 128 | 79 s | 34 s |
| 3 | Round trips of 80 ms | 146 s | 120 s |
| 4 | Round trips of 80 ms | 134 s | 120 s |
| 4 | One group | 83 s | 65 s |

Change 5 was not timed apart. **Without change 3, change 4 lost:** 146 s against 135 at 80 ms. We nearly removed it, and found cause 3 by asking why sixteen workers were slower than one.
The model makes change 1 look small, because its GETs cost the cell nothing.

### On real engines

Four workers ran on one machine that other work kept at a load of 55 to 240, and the proxies were Python. The builds took turns, and the new one lacked change 3.
Each new run also swept what the old one had left, so 2,800 packs.

| `bb81bbad` | New | Of which sweeping | Tidying the log |
|---|---|---|---|
| Stopped at 420 s, of which 320 in its first pass over the packs | 96 s | 29 s | 19 s |
| Stopped at 200 s | **Stopped at 200 s,** in its last step but one | 118 s | |
| Stopped at 200 s, in its first pass over the packs | 174 s | 46 s | 75 s, for two runs' entries |

One new worker alone swept 1,400 packs in 76 s. We did not repeat the run beside a migration.

### Left over

What remains grows with the garbage. Each partition's deletions get their own entry in the deletion log, and here that is nearly one entry for each object. The run's node then checks and removes those entries, sixteen at a time.
One entry for a whole stretch would spare most of both. It was not built. `tessera check` still takes four partitions at once.

### Progress

`tessera gc status` shows each run's phase. A run counts in memory, and a task of its node copies that to a record each second. So a run that is dropped is taken off the list at once, and a short one writes nothing.
The saved progress would not do: it is written by effort and not by time, and is an object of up to 200 MB.
