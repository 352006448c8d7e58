# Own disks on separate machines

## The questions

On one machine, [pulls wait for etcd's syncs](main-job-on-disks.md), probably because etcd and the packs share one disk. And every process there shares one set of processors, and a round trip costs nothing.
So that machine cannot answer these:

1. With etcd on disks of its own, is the design on time at 12 Gb/s on 37 servers, and which step of the ladder is dearest? About 75 machines answer that.
2. Does the distance from nginx grow with the number of machines, at the same load for each server? That needs about 260.

All machines have two cores, except the legacy hub's. The servers' disks are held to 100 MiB/s and 2,000 operations a second. Traffic passes through tunnels on the machines' own cores,
and the hosts are shared with others, so compare only runs of one visit. Figures are the % of pulls on time, whole files / Xet, in 20 s. No answer was wrong in any run.

## The ladder

`9da02403` on 72 machines: 27 gateways, five of them fronts; four workers; two etcd groups; and a disk server beside every node but the fronts. Each step ran once, at 12 Gb/s, on an estate of 21 GB.

| Step | On time | Late pulls, of about 1,500 |
|---|---|---|
| nginx | 99.0 / 99.2; four minutes later 96.8 / 97.0 | 14; 46 |
| Real requests, answered from memory | 96.9 / 96.2 | 51 |
| Real metadata, free bytes | 92.3 / 89.8 | 133 |
| Pulls alone | 94.5 / 91.0 | 105 |
| The whole job | 80.4 / 77.5, with 20% of pushes | 320 |
| Pulls alone, with no fronts | 88.7 / 84.6 | 199 |
| The whole job, with no fronts and one chunk in every file | 68.9 / 60.5 | 510 |

Free bytes did worse than real ones, and 119 of their late pulls lost most between the stand-in and the client. The stand-in picks a sender at random, where steering avoids crowded hosts. So that step overstates the price of metadata, which made 11 of those pulls late.

**The dearest step is the background work:** pushes, migration, and repositories that have not switched. Of the whole job's 320 late pulls, 153 lost most in reading from disk servers, 62 in sending, 53 at the legacy hub and 51 in etcd and tokens.
Daemons took 10.8 cores, which is 1.1 Gb/s for each. The gateways' machines were busy for 20 cores, so the tunnels cost about twice as much as Tessera.

Three guesses were wrong.

- **etcd's syncs are not the limit here.** They took 1 to 2 ms.
- **Neither are the disks.** On an idle server, a short read waited 70 ms beside one reader that used up the disk's allowance, so we expected that. But the kernel's counters gave 0.7 ms for the mean read of the main job, and showed a wait in only 2% of all tenths of a second.
- **Nor do the machines stop for long.** A process that woke ten times a second on each server was over 10 ms late about once in a hundred times.

Yet tables of a few kilobytes often took 60 to 130 ms. That leaves the round trips themselves.
