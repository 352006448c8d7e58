# One node frozen or dead at peak

**The target:** no failed pull for a client that retries, and no wait over 3 s, or 10 s for a storage node.

`tessera-lab measure outage` runs the main job on the local cluster. It freezes one process for 12 s, wakes
it, and later kills it for 12 s. A wait is a pull's whole time, and after 10 s the pull has failed. The client
moves to another gateway on an error, or when its own stops answering probes. It never leaves one that is merely
slow, so impatience hides nothing.

All runs are at 2 Gb/s on six cores, which is a little more than those cores serve on time, with about 240
pulls around each fault and Ceph's disks in memory. The machine was shared: with no fault, the longest pull
took 0.4 to 1.8 s. We left out four runs, made at a load of 150 and more: in three, pulls took 8 s or more
before any fault, and the fourth did not finish.

## Every role

Longest waits in seconds. Where there are two, the first is from before [unanimous reads](engines.md), as
are those for the worker and the monitor. No pull failed.

| | Frozen | Killed | What it waits for |
|---|---|---|---|
| Gateway | 2.0, 2.4 | 0.5, 0.6 | The client's probe, 1.5 s. Peers give up sooner. |
| Worker | 0.5 | 0.5 | Nothing. |
| etcd leader | 1.5, 1.3 | 1.4, 1.3 | [An election.](metadata-calls.md) |
| etcd follower | 0.7, 0.6 | 0.6, 0.6 | Another member, after at most a quarter of a second. |
| Ceph monitor | 0.4 | 0.4 | Nothing. |
| S3 gateway | 1.3, 1.6 | 0.8, 1.1 | The standby, after a second. |

A storage daemon that is killed closes its connections, and Ceph knows at once: 0.4 to 2.1 s, and 3.1 s in
one run with a mirror. One that is frozen is the hard case.

## A frozen storage daemon

Ceph sends every read of an object to one daemon, until its peers have missed it for a grace period. On an idle
cell, reads waited 6.1 to 7.0 s with a grace of 5 s, and 4.2 to 4.9 s with 3. Under load the queue must then drain.

| | Longest wait, s | Pulls over 2 s | Failed | It costs |
|---|---|---|---|---|
| Grace of 5 s, the job's cache | **over 10**, 7.6 | 26, 16 | **2**, 0 | |
| Grace of 3 s, the job's cache | 5.4, 4.5, 6.4 | 16, 13, 12 | 0 | A starved daemon may be taken for a frozen one. |
| The same, 64 MiB of cache a node | 8.2 | 27 | 0 | |
| The same, a cache larger than the estate | 8.1 | 10 | 0 | |
| The same, objects dealt over two cells | 2.4 | 2 | 0 | Nothing more, in a store that needs them anyway. |
| The same, every object in both of two cells | 3.1, 1.3 | 1, 0 | 0 | Twice the disks, and twice the writes. |

- **A cache does not hide it**, as we had supposed it would. It spares some pulls, but a cold file still waits,
  and so does a whole file of which one block is missing. The longest wait is the same with any cache. We do not
  know why those two runs were two seconds longer than the others with that grace.
- **Hedging within a cell** is in every row: a request unanswered for a second is also sent through another S3
  gateway. That rescues it from a frozen gateway, but leads to the same frozen daemon.
- **More cells** make fewer pulls meet the daemon, and let writes go elsewhere. A pull that does meet it should
  wait as long as ever, so we take that row's 2.4 s for luck.
- **A mirror** really hides it: a read goes to the other cell after 200 ms. But writes then stall when either cell
  does, and 18 PB would need 920 more disks.

**We chose the shorter grace**, which met the target in every run, though twice with less than two seconds to
spare. The mirror is in commit dd5d904. It would be worth having for the newest checkpoints alone, which we did
not try.

In network namespaces, with ten daemons and a grace of 3 s, `bench namespaces` at `1.6,freeze=osd` had a longest wait of 2.1 s and no failed pull (one run).

On separate machines with a grace of 8 s, the [fault tests](../docs/design/testing.md) saw waits of 9 to 12 s. So the
target is met only where machines are steady enough for a short grace.
