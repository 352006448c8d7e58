# Moving partitions between etcd groups while they serve

## The problem

Partition `p` lay in group `p` modulo the number of groups, for ever. The only way to more groups was to stop the store and restore a backup.
A group that reaches its quota refuses writes, and every large upload writes to every group. So the capacity plan had to tell an operator to begin
with all the 64 groups that the store would ever need.

The targets: reads never stop, a commit waits under a second, and any process may die at any step. What moves is the only copy of the metadata.

## Where the design began

An earlier study, with a model and no code, proposed a key for each group and partition that every read fetches and every commit compares.
Its steps were to copy, freeze, copy the difference, compare digests, and hand over with one conditional write. That frame stands.
Its model had no rollbacks, witnesses or positions. [The manual](../docs/design/metadata.md) has the protocol as built.

The options below were weighed by reasoning and in the models. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What does a request check? | One count for the whole group, which every answer could carry for nothing. But each step of each move would turn away every call to that group, from every node. | One key for each partition. It is absent until the partition first moves, so nothing has to be converted. |
| How are late writes stopped? | The study's three conditions: a state, a move's id and a count of batches. | One condition, the key's exact value, with a random version in each value. |
| How is the difference found? | Reading the whole partition again under the freeze. The freeze then grows with the partition, and since any waiting commit may break it, a large and busy partition would never move. etcd's filter by revision still visits every key, and misses deletes. A watch is one member's word. | While it is copied, each commit also stores the list of its keys. It knows to, because it is conditional on the key that says so. |
| Are digests compared? | That also reads everything under the freeze. | No. The copy is read from two members and written with two receipts, like any record, and each group proves two members sound first. |
| How does the mover write? | By requests of its own. | Through the lane of ordinary commits. So it has receipts, fences, stamps for two-member reads, and progress for the witness, with no new code. |
| Where are the groups listed? | In every group, merged. Any group could then be retired, but the copies could disagree after a rollback. | In one record of the first partition, which never moves. The price is that group 1 cannot be retired. |
| What if a pin moves after its object was named? | The study's answer, to make the promised commit at the source anyway. The source may be retired and gone. | The object is named again. The first name was never written, so nothing refers to its position. |
| When does the old copy go? | After the next backup. A full group would then get its room hours later, or never without scheduled backups. | Once the witness has heard of both groups. |

## What rollbacks added

**Positions no longer protected an object.** Suppose that the source goes back to before the handover, and the witness has not heard yet. A collector with
an old route marks from the source, and misses a pin that was written to the target. The position in that object's name is the *target's*, which has lost nothing, so
the object is deleted. Each move therefore raises a generation, and the groups' keys are compared before any deletion. `BUG_GENERATIONS_ARE_NOT_COMPARED` shows the loss.

**"Whoever reads that it has gone may open the target" would open half a copy,** if the target had gone back to the middle of its filling. So the handover names the version
that the last batch wrote.

**A paused mover could fill a retired group,** between its retirement and its erasure. No lease can stop that. So every key of that group is first set to `Closed`.

| Model | States | Planted bugs, all caught |
|---|---|---|
| `move.pml`: two movers, a cleaner, a late batch, broken freezes | 1,285,399 | 12 |
| `move_rollback.pml`: there and back, a retirement, one rollback of either group | 5,412 | 4 |

With three movers the first did not end within a minute, and was not pursued.

## What a call waits

The engine alone, in an unoptimised build, on 12 cores of a busy machine, with one run each. A second client made about 350 commits and 480 reads a second,
half of them to the first four partitions. No call failed.

| Store | Step | Took | Commits in ms: p50, p99, longest | Reads in ms: p50, p99, longest |
|---|---|---|---|---|
| 4,096 partitions of 10 records | no move | | 6, 16, 23 | 2, 6, 8 |
| | one group to two | 12.4 s | 10, 41, 111 | 4, 24, 79 |
| | and back | 11.8 s | 8, 37, 83 | 3, 24, 65 |
| 4 partitions of 100,000 records | no move | | 7, 19, 31 | 2, 9, 13 |
| | one group to two | 26.4 s | 8, 47, 575 | 3, 24, 273 |
| | and back | 25.1 s | 9, 47, 358 | 3, 20, 332 |

That is about 165 small partitions, or 7,600 records, a second, with the deletion of the old copies. One batch of 256 keys is under way at a time,
because users' commits wait behind it. No larger batch was tried. The longest waits with large partitions were not explained. Reads had them too, so the freeze
is not their only cause. A likely one is that a partition's first page makes etcd visit all of its keys.

An earlier run of the first store, with no cores of its own at a load of 65 to 240, had not finished adding its group when it was stopped at 200 s.

Stores that real nodes of 020d30f and of bb81bbad had founded were regrouped too. The order was refused while the older node ran. Once that node had been paused and
the level had risen, a group was added and a founding one retired. Every file was read back, and the older node answered with an error when it woke.

## Under the main job

`tessera-lab measure regroup --check` ran three nodes, Ceph and the clients on one quiet machine of 32 cores, for 40 s at 7 Gb/s. That is half of the highest load that has been on time there.
The first order came after 5 s, and the three orders moved about 4,800 partitions. A probe committed to 16 partitions all the time, because the job's own commits seldom meet a move.
The build was 70e12683 without a few unrelated commits before it. Each run had a new seed, and they are in the order in which they ran.

| | First | Second | No moves | Third |
|---|---|---|---|---|
| To two groups, to three, and back to two, in s | 17.9, 9.5, 11.7 | 9.4, 6.4, 8.5 | | 9.5, 6.4, 7.4 |
| Failed transfers | 0 | 0 | 0 | 0 |
| % of pulls on time: whole files, Xet | **97.9**, **95.1** | 100, 99.7 | 100, 100 | 100, 100 |
| % of pushes on time | 79.6 | 100 | 100 | 97.9 |
| The probe's commits in ms: median, longest | 11, 346 | 6, 94 | 6, 42 | 6, 99 |
| Its longest read, in ms | 42 | 14 | 12 | 22 |
| The longest commit of a push, in ms | 261 | 23 | 24 | 36 |
| Processor seconds of the whole run | 1,275 | 1,190 | 964 | 1,134 |

**The first run missed,** and its moves outlasted the load by 4 s. Its cause was not traced. It was the first on its machine, which had just fetched and unpacked Ceph, and its median commit was
nearly twice as slow. A slow disk would explain that, but no such first run was made without moves. In the other two, the moves took about 200 processor seconds, or 40 ms a partition, the new groups' own work included.

## Under torture

Torture has a lane that retires a group, destroys it, founds another at the same URLs and adds that, beside all other faults. It excuses no failure.
It uses the two groups that a run has anyway, so it adds no process and no time of load. Its other new fault is [a member at a new address](member-addresses.md).

All 17 runs with fresh seeds kept every promise. Those marked \* ran 827d5d70, and the others a test build from just before 70e12683.

| Arguments | Seeds | Groups added or retired | Members moved |
|---|---|---|---|
| `--duration 60s --faults regroup,new-address,kill,pause` | 16246057, 21432238, 22089532 | 21 | 3 |
| `--duration 75s` | 19164877, 29837766, 10860706, 28532250, 12182954, 5925121\* | 41 | 0 |
| `--duration 60s --spare-groups 1 --faults regroup,new-address,partition,one-way-partition,pause` | 32178499, 12932288 | 14 | 1 |
| `--duration 60s --teams 2 --faults regroup,restore,kill,new-address` | 28564260, 25016683 | 13 | 2 |
| `--duration 60s --faults regroup,power-loss,blackout,old-disk,empty-disk,new-address` | 3209267, 23465 | 8 | 2 |
| `--duration 90s --faults regroup,new-address` | 13536689\* | 14 | 7 |
| `--duration 60s --spare-groups 2 --faults regroup,new-address,kill,pause,clock-jump` | 236673\* | 8 | 1 |

No run of 75 s with the default faults drew a new address, which is one of some twenty faults in its lane. Name it to be sure of it.

## A copy of the store

A copy of group 1 holds the original's URLs for the added groups, so its nodes would write there. It has the same label, and may have the same cluster id.
Only its addresses differ. So a node follows stored URLs only if group 1 has an address that it had when a group was added, in the node's settings or in etcd's own list.
The settings alone would refuse nodes behind proxies. etcd's list alone would refuse nodes with old settings after all three members had moved.

## Wrong guesses

- That a node could start after a group had forgotten receiving a partition, and would only fail its reads. The first test expected that. But the mover's writes
  carry each group's progress to the others like any commit, so the node stops that group.
- That a new format level is one constant. Stamps and two-member reads were tied to the *newest* level, and the wait for older nodes read only the first
  partition's heartbeats. One flipped bit also turned a backup's level 3 into 2, which an existing test caught.

## What an independent reading found

- **An abandoned replacement left a group with two voters.** A learner has no name until it has run, so a guard at another address did not take it for its own, and etcd refused a second one for ever. It now does.
- **A copy of a store could write to the original.** Its list of groups held the original's URLs, and at first only the manual warned of that. A node now follows stored URLs only if group 1 is at a recorded address.
  Two narrower ways remain, and are among [the limits](../docs/known-issues.md#limits).

Each fix has a scenario. Neither changed a model.
