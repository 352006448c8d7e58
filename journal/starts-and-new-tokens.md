# What grew with nodes times groups, and with tokens times repositories

[An earlier reading](a-thousand-disks.md) followed one node at a time, with one etcd group in mind. Before the run on 1,000 machines we looked for products of two sizes.
That run has about 550 nodes, 460 disk servers, 32 etcd groups, 1,350 repositories and 65 new legacy tokens a second. Figures for it are arithmetic, unless they say otherwise.

## Creating the store

`tessera-lab measure fleet --nodes 650 --disks 650` had never run. With `89ff5549`, **no node was ready after 135 s.** The machine was shared and far too small: its load passed 300, and each of the four groups had eight times the partitions that a real one would.
But etcd then said "too many requests" and lost its leaders, which waiting should not cause. We read the cause from the code.

A process left a new store to its creator for 8 to 16 s, and then stamped all 4,096 partitions itself. So a creator that was slow had 1,300 helpers. Meanwhile each of them asked the first group five times a second.

| Change | Spares |
|---|---|
| Whoever runs out of patience rewrites the store's origin on a condition. Only the winner helps, and the others wait again. | All but one helper in each 8 s |
| The pauses of both waits at a start grow with the time waited. | About two thirds of the polls |
| A disk server keeps its connections while etcd answers that there is no store. | 96 new connections for each server, every 3 s |

The fleet of 650 has not run again, since it took 49 GB of a shared machine.

## The logs' five disks

Each group has a checkpoint on [the places](places.md). A starting node read all of them twice, listed every group's imprints for each group, and wrote a checkpoint for any group that had moved on.

| Change | Spares |
|---|---|
| A shelf keeps entries of up to 256 bytes in memory. A scrub still reads the files. | Two uncached reads for each node and group: 35,000 on a disk that allows 2,000 a second |
| A listing names its group. | 31 of 32 entries |
| Eight groups are compared at a time. | Up to three quarters of the connections |
| A starting node leaves earlier writes to others for 1 to 3 s. | About 6,600 synced writes, since heartbeats keep four groups moving |

`measure fleet --nodes 120 --disks 20 --groups 12` ran once with each build, at a load of about 200. These are for the restart of all nodes, at the disk server that it cost most:

| | Calls | Read from its disk, MB | Written, MB | New connections | Until all were ready, s |
|---|---|---|---|---|---|
| `a869d76b` | 9,433 | 26.5 | 0.87 | 3,366 | 21 |
| `39c9a151` | 8,765 | 16.5 | 0.72 | 6,388 | 29 |

**We had expected the reads to vanish.** What is left is the disk's label, which is read after every call, so that an emptied disk acknowledges nothing. Calls that arrive together share that read, so it needs no more than a throttled disk can give.
The connections and the time were worse, and one run on that machine cannot say why. Our guess is a starved server, whose calls pile up once the other places have answered.

That label showed a second limit. Under load each place gets about 1,100 calls a second, and 190 of them are synced writes, which use up its allowance. A call then holds its turn for about 0.15 s, so 32 turns would serve 210 calls a second.
Nodes would stop being ready after 30 s. There are now 1,024 turns, of which 96 may touch a file. This was not measured on a throttled disk.

We did not make checkpoints rarer in a store with many groups. That would quarter the writes, but a rollback of up to four seconds could then go unnoticed, where the promise is about one.

## New tokens

On 256 machines, `39c9a151` read repositories' records 193,535 times in 20 s, which was two thirds of all reads. The counts of other tables show about 290 examinations. Each reads all its owners' records three times:

1. The hub lists them for the probe, and `verify` must miss none that it has shown (`names/seen.rs`).
2. A hub that gives no ids for accounts must still have the name's oldest repositories (`rights/name_conflicts.rs`).
3. The token is tried on each that has switched, and that reading must follow the record of its rights (`models/lazy_rights.pml`).

That was about 107 records each time, since the hub listed every estate of the visit. On 1,000 machines it would be some 175,000 reads a second.

| Option | Verdict |
|---|---|
| A cache at each node | A front meets 14 new tokens in a run, among 16 owners. And the last two readings must be fresh. |
| Glances for the first reading | It spares two ninths of the requests, and a promise would rest on a glance. |
| For the second, stop at any repository from before the start that the hub still has | Someone who renames an old account to a freed name has such repositories. The present rule asks only about the oldest. |
| One reading for the first two | The second must follow a reading of the salvages, and hubs with ids do not need it. |
| One node for each owner, which shares a reading among all who asked before it began | It would be exact, and leave 16 readings a second. It needs signed answers between nodes. Not built, and the best next step. |
| **A budget of records for each node** | Chosen. It is 10,000 a second, divided by the number of workers. |

**The budget puts the work off, and removes none.** A token that waits is stored, and the hub judges each of its private requests. At 65 new tokens a second the backlog would grow for as long as the load lasts, and a restart leaves it to the tokens' next use or to `verify`.

In the simulation, a gateway among 70 workers was shown 20 tokens in 20 s. With 200 and 800 repositories it read 3,403 and 5,438 records meanwhile, where the whole work is 8,000 and 32,000. Every token had all its trials in the end.
The first version read 8,534 with 800, because four examinations passed together whenever the debt was paid. They now go one at a time while there is one.

The trials were the same product at the legacy hub: about 9,000 requests a second, against some 2,500 for users. Only an operator's limit held them back. After each owner's first 16, they now wait for the node's window, which follows the hub's speed.

A `verify` of everything had not ended after 140 s on 256 machines. One worker examines every token, eight at a time, which would explain that. It now takes one for each worker, up to 64. That was not timed.

## What we left

- **The most popular repository's group** gets about 2.4 times the requests of the mean one. A pull reads about three times there, and a resolve must be fresh.
- **An old client's HEAD is still a commit,** in about one pull of six. Its GET may reach another gateway without a cookie, so the memo must be shared. In another partition it would make a pull depend on a second group.
- **The first group** took twice the processor time of another while 140 processes created a store: 8 s on each member, against 4. That would be about 45 s for 1,010.
- **A restarting node reads each group's watermarks of every node,** until one has folded them. That is 300,000 reads at each member, if all restart together.
- **A gateway is not steered to while any group leaves it unanswered,** and more groups make that likelier.
- **Links that are slow to wake** make a write give up a disk after 1.5 s. It then tries other volumes for as long as the store's patience lasts, so by reading that costs time and no push.
- **A rename still reads the whole history behind its fence.** It held a download for 0.38 s with 600 commits and 0.95 s with 6,000, in one run of `89ff5549`.
