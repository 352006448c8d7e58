# Transfers that fail on one machine with no fault

## The problem

Earlier runs of the main job on one machine gave up transfers with no fault: 3 pushes at 20 Gb/s on own disks, 20 transfers at 30, and 5 on Ceph.
Nobody had kept what the machine was doing, and a regression was not ruled out.

## The runs

`673b733c` and `4378058e` took turns at `bench --cluster --objects disks --seconds 10 --seed 7330 --gbps 30`, the seed of the worst earlier run. Both were release builds, on 32 cores that ran nothing else.
Each turn ran once on the machine's one virtual disk, and once with all data in memory. We sampled the disk, and the processor time that the host stole in the last 28 s, out of 896.

| Data on | Build | Stolen, s | Pulls on time, % | Pushes on time, % | Given up: pulls, pushes | Migration, % |
|---|---|---|---|---|---|---|
| The disk | `673b733c` | 1 | 96, 94 | 40, 44 | 0, 0 | 22 |
| | `673b733c` | 1 | 94, 93 | 29, 39 | 0, 0 | 22 |
| | `4378058e` | 5 | 95, 94 | 39, 40 | 0, 0 | 23 |
| | `4378058e` | **124** | 33, 31 | 2, 0 | 0, **5** | 10 |
| | `673b733c` | **129** | 9, 10 | 0, 0 | **115, 13** | 7 |
| | `4378058e` | **295** | 3, 3 | 0, 0 | **275, 17** | 7 |
| Memory | `673b733c` | 0 | 95, 90 | 64, 44 | 0, 0 | 25 |
| | `4378058e` | 1 | 99.9, 99.7 | 100, 100 | 0, 0 | 24 |
| | `4378058e` | 1 | 99.9, 99.7 | 98, 92 | 0, 0 | 25 |
| | `673b733c` | 3 | 99.8, 99.4 | 100, 94 | 0, 0 | 24 |
| | `673b733c` | **194** | 15, 13 | 2, 0 | 0, **2** | 12 |
| | `4378058e` | **230** | 13, 12 | 2, 0 | **112, 3** | 8 |

Pairs of percentages are whole files, then Xet. In the first run in memory the disk servers took twice their usual time, probably for the machine's first touch of those pages.

## What they show

- **Transfers fail exactly when the host takes the machine away.** All five runs that lost over 120 s had failures, and none of the seven others. That holds for both builds, with the disk and without it.
  In each such run the slowest transfers ended at the load generator's limit of 10 s. We did not keep each failure's message.
- **On a quiet host, the one disk makes pushes late.** It is busy all the time from the load's first second until 3 s after its end, with three copies of every pack and all of etcd's members on it. With the data in memory, pushes go from 29–44% on time to 92–100%, apart from that first run.
- So 30 Gb/s is at this machine's limit, and any loss of processor or disk makes it an overload. The load generator does not slow down then, and the queue outlasts its patience.

## What they do not show

The earlier three pushes at 20 Gb/s failed with only 16 s stolen. Those runs used few cores, as these do when the disk is slow, so a host that held back the disk would explain them. We could not make it do that.
We did not bisect, since one build spans 0 to 292 failures with one seed. Ceph was not run again.
