# A server that is lost at peak

**The target:** at 80% of the highest load that is on time, a server is killed, frozen or cut off, or its disk is slowed tenfold. No transfer fails for a client that retries, no pull at a sound gateway
waits a second, and 99% stay on time, also during the repair. `tessera-lab measure lost-machine` checks that. **At that load no transfer failed, but each of the four faults missed one of the other two targets, or both.**

## The measurement

Each server is a node and a disk server. The last one suffers from the fifth second on, and `repair_after` is 5 s, so its volumes are repaired under the load. A cut drops packets, in a network namespace.
A slow disk is a relay that holds each answer for nine times as long as its call took, so it has no queue as a real one would.

The load balancer takes up to 1.5 s to notice a silent gateway, and the pulls that it sends there meanwhile are late whatever Tessera does. They count against the 99%, but not as waits at a sound gateway.
Their share is about 1.5 s over the servers and the seconds. That is 1.25% in the runs below that have six servers, so the defaults are eight servers and a minute.

## What changed

| Wait | Was | Now |
|---|---|---|
| The first read of a frozen disk | 0.3 s, until a probe had gone unanswered | It also goes to another holder after 50 ms or more, from the budget that S3 cells have. |
| A pull that follows a frozen node's reading of the legacy hub | 3 s for a whole frame | 0.75 s without a byte. Heartbeats come each 0.15 s, and a pause of the listener's own counts as one. |
| Blocks from a keeper that freezes after its headers | 2 s | It is asked after 0.3 s whether it is there, and has 0.4 s to say so. |
| Reads beside a repair | A disk could send any number of volumes at once | It shares in sending two. |

Only the first showed in a run. The others come from reading the code, and have tests but no measured gain. The second has a price: a node that stalls for 0.75 s loses its followers, who then read the legacy hub themselves.
A write still waits 1.6 s for a frozen disk.

## At peak

These are single runs of `measure --check lost-machine FAULT --rate 11.2 --seconds 30`, as a release build of `c808423f`, with eight servers on 32 virtual AMD EPYC cores that ran nothing else.
The load is 80% of the 14 Gb/s at which [three nodes and four disks](main-job-on-disks.md) are on time. The peak of these eight servers was not measured, and no run was without a fault.
The runs are 5 s shorter than the default. No answer was wrong, and no transfer failed.

| Fault | On time, %: before; after | Pulls after | Pulls at the lost gateway | Late at sound ones | Longest wait at those, s | Longest push, s | Three copies after, s | Processor seconds that the host took |
|---|---|---|---|---|---|---|---|---|
| Killed | 100; **93.1** | 1,761 | 1 | 120 | **5.31** | 6.6 | 16 | 38 |
| Frozen | 99.1; 99.5 | 1,720 | 8 | 2 | **1.77** | 2.5 | 23 | 9 |
| Cut off | 99.4; **98.3** | 1,772 | 11 | 21 | 0.81 | 2.2 | 45 | 30 |
| Slow disk | 98.8; **97.9** | 1,723 | | 37 | 0.76 | 4.0 | | 11 |

**The longest waits were in `file_check`, for files that were still migrating.** After the kill, the four worst pulls began at 6 to 9 s and spent 3.3 to 4.3 s there. After the freeze, both late pulls at sound gateways waited there.
We did not trace why. The fault is not the only cause: one pull spent 1.3 s there before the disk was slowed.

## Earlier runs, on a busy machine

All are release builds, on 32 cores that other work kept at a load of 60 to 120. No answer was wrong, and no transfer failed.

| Build | Fault | Servers; Gb/s | On time, %: before; after | Late: at the lost gateway; at sound ones | Longest wait at those, s | Three copies after, s |
|---|---|---|---|---|---|---|
| Before the changes | Cut off | 6; 1 | 100; **96.7** | 2; 1 | 0.32 | 17 |
| `6392d4eb` | Frozen | 8; 3 | 46.2; **49.4** | 3; 195 | **1.15** | 37 |
| | Killed | 8; 3 | 93.4; **98.1** | 0; 8 | 0.48 | 10 |
| `f1d5439f` | Cut off | 6; 2 | 100; **98.5** | 4; 0 | 0.18 | 34 |
| | Slow disk | 6; 2 | 100; 100 | 0; 0 | 0.13 | |

In the second, half of the pulls were late before the fault, so it shows little. Its longest push took 10.7 s, which we did not trace.

**Two repairs took about 20 s longer than they should,** and we did not trace that either. We suspect `disk/src/holder/mending.rs`: a spare that asks for an object which one survivor lacks can turn to the silent holder, and waits 30 s for it.

## An overload on own disks

`measure overload --disks N` puts disk servers on the gateways' cores, and the target at twice the capacity is now 0.8 of it. Admission itself is unchanged.
One short run on the busy machine (`--times 2 --disks 3 --cores 1 --estate 1GB --seconds 8`, `f1d5439f`) had 1.07 of 7.5 Gb/s on time, and every pull from 5 s after.
More than the capacity cannot be on time, so that was measured too low, and the run shows only that the command works.

On the quiet machine, one run of `--times 2 --disks 4 --cores 4` (`c808423f`) met every target. Of a capacity of 25.9 Gb/s, 1.06 was sent and 0.98 was on time, though only 0.27 in the third second.
Of the pulls, 81.4% were on time during the overload, and all from 5 s after it. None failed, and the last of its backlog took 29 s more to finish.
