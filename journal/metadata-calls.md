# Asking etcd less, and waiting for it less

Two targets were in doubt because of etcd. It took 2 of the 10 busy cores in the main job at 10 Gb/s, where
we want 1 Gb/s for each. And on separate machines a frozen member held one request for 4.4 s, where we allow 3.

## Who calls

We logged every call with its stack for 15 s of `tessera-lab bench --cluster --gbps 3`, from cold caches. Stacks
end where a task begins, so the division between the rows is approximate.

| | Reads | Commits | For each |
|---|---|---|---|
| 260 pulls | 1,086 | 2 | 4 reads |
| 16 pushes | 956 | 415 | 60 reads, 26 commits |
| 39 migrated files | 1,130 | 849 | 29 reads, 22 commits |
| Migration's jobs and their board | 624 | 216 | |
| Its rate limit | 234 | 156 | |
| Importing history, and switching | 311 | 163 | |
| Heartbeats and the census | 288 | 24 | |

Pulls are a sixth of it, and migration more than half. Hints alone, across the rows, are over a fifth. The guard
makes no calls once its member serves.

We hoped for a peak in etcd's profile, and there is none. Receiving, answering and sending requests is 44%, Raft
with its log and database about 35%, and Go's monitor thread 9%. Its garbage collector hardly shows. So the cost
goes with the number of requests, and a [unanimous read](engines.md) makes three.

## Glances

Many reads only spare work: hints, recent files, the board, the rate limit. Others are of something that never
changes, such as a tree's node or the way to a pack's table, and need care only when they find nothing. These are
now *glances* (`crates/metadata/src/stale_read.rs`). A glance asks one member, and may be out of date. It travels in the
same batches as other reads, and a batch is as strict as its strictest call, so there are never more batches for it.

`tessera-lab bench --cluster --gbps 10 --seconds 10` on an idle machine of 32 cores, four seeds, each side in turn.
All eight runs were on time.

| | Three members for every read (`4ce1a89`) | Glances (`a631352`) |
|---|---|---|
| Batches of reads that asked one member | 0 | 31 to 32% |
| Busy cores, etcd | 2.07, 2.24, 2.24, 2.22 | **1.86, 2.04, 1.99, 1.97** |
| Busy cores, nodes | 4.67, 4.64, 4.56, 4.42 | 4.17, 4.50, 4.43, 4.35 |
| Gb/s for each busy core | 0.97, 0.93, 0.98, 0.98 | 1.07, 0.97, 0.99, 0.99 |

That is a tenth of etcd, and too little to meet the target by itself. At 3 Gb/s on six cores of a busy machine, etcd
saved only 8, 1 and 5%. What remains is 220 batches of commits and 370 of linearizable reads a second. Most come with files and
not with bytes, and these files are a thousandth of their real size. We would next fold an import's last small
commits, which drop its pins and its claim, into the one that makes its root.

The price is a second kind of read, which someone may use where a promise needs the first. So it has a type of its own,
which cannot write. We nearly made that mistake: the first draft also glanced when a reader looks again for a pack that
has moved, where an old record would have failed the read. The simulation does not make glances stale; one test of the
store does.

## A frozen member

`tessera-lab measure failover` freezes the leader 15 times under six clients, and times each kind of call.

| Longest wait (and the median client's), s | Get | Scan | Commit |
|---|---|---|---|
| As it was | 2.34 (1.58) | **3.16** (2.09) | 2.67 (1.84) |
| The same, with etcd's election timeout halved | 1.37 (0.82) | 2.17 (1.06) | 1.65 (1.09) |
| **Sent again when overtaken** | 1.83 (1.29) | 1.83 (1.28) | 1.86 (1.34) |
| The same, with the timeout halved | 1.01 (0.72) | 1.01 (0.72) | 1.05 (0.76) |

An election takes 1 to 2 s, and the rest was ours. Whatever is sent meanwhile is lost, and we sent it again on a
timer, to each member in turn, the frozen one included. For scans the timer was a whole second, so that a long one
would not be repeated. The wait for the third member of a unanimous read, which we had suspected, is 25 ms.

Now one empty request goes round the members every 50 ms, on behalf of all that wait. Once it passes through the log,
they are sent again: almost at once if there is a new leader, and otherwise after the same grace as before. No promise
rests on any of these times. With a follower frozen, the longest waits were 0.35, 1.13 and 0.92 s, and are 0.31, 1.06
and 0.58.

Pulls gained nothing that we could see. With the leader frozen, `measure outage etcd-leader` gave longest waits of 1.4, 1.6
and 1.6 s before, and 1.7, 1.4 and 1.6 s after. A pull makes no scan and no commit, and one election's luck outweighs the rest.

**We left the election timeout at a second.** Halving it gains 0.8 s more, but a member answers nothing while it
syncs, and we could not try it on slow disks. The 4.4 s was for a whole request, on machines where one took 1.9 s with no
fault. This benchmark does not repeat that; [the fault runs](../docs/design/testing.md) do.
