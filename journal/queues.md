# Where a busy machine's round trips wait

## The questions

[The reference cluster was late](separate-machines.md), and a round trip there took 3 to 5 ms when idle and 20 to 40 when busy. Loopback has no such queue, so one machine could not tell us:

1. Where is that queue, and can the options of a socket keep it short? Six machines and a script answer that.
2. Which change of the product then brings the main job on time? That took reference clusters, two at a time.
3. At what load are the reference cluster and 264 machines within a point of nginx, and do the promises hold there under faults? [Another entry](264-machines.md) has that.

## There is no queue: the machine stops

We had believed that a machine's link is full at 200 MB/s. **That was wrong.** One machine of two cores sent and received plain TCP, and meanwhile timed round trips to an idle one. Each row lasted 2 s.

| Flows out, in | MB/s out, in | Busy, of which stolen | Round trip, ms: median, p90, longest |
|---|---|---|---|
| None | | 4, 0% | 2.5, 3.8, 9.5 |
| None, with two spinning processes | | 100, 1% | 2.0, 2.8, 7.6 |
| 1, 0 | 144, 0 | 22, 3% | 2.6, 4.6, 8.7 |
| 0, 1 | 0, 159 | 35, 0% | 2.4, 4.8, 16 |
| 4, 0 | 632, 0 | 66, 8% | 3.9, 7.6, 21 |
| 1, 1 | 153, 162 | 55, 6% | 3.1, 5.6, 9.3 |
| The same, with two spinning processes | 119, 128 | 100, 16% | 4.7, 15, 36 |
| The same, and those at the idle priority | 118, 131 | 100, 16% | 3.9, 12, 34 |
| 2, 2 | 266, 314 | 83, 19% | 4.7, 18, 44 |
| The same with CUBIC, not BBR | 278, 332 | 77, 14% | 5.3, 22, 35 |
| with send buffers of 512 KiB | 287, 326 | 73, 13% | 4.6, 14, 32 |
| of 256 KiB | 197, 207 | 59, 3% | 3.7, 9.5, 18 |
| paced to 80 MB/s each | 162, 160 | 49, 3% | 5.2, 11, 17 |

There are three causes, and an option of a socket helps only by moving fewer bytes.

- **The host stops a machine that has used its share.** Its own work for the machine's network counts towards the two cores. A process of high priority that slept for 1 ms at a time lost 15 to 30 ms,
  in pauses that ended exactly 100 ms apart. So what matters is the work in each tenth of a second, and no priority inside the machine helps.
- **Two machines are joined by two tunnels of 150 MB/s.** A flow fills one, and a round trip through the same one then takes 8 to 18 ms, against 1.5 through the other. That is the limit of one download, and not of its gateway.
- **Some hosts are crowded.** In the first visit below, two or three gateways of 20 waited for a processor about as long as they ran, for seconds or minutes, even when nearly idle.
  One of them had 28 of nginx's 30 late pulls. One front had 42 of our 54, at only 3 Gb/s.

The last decides most results. One build had 75 and 23% at 12 Gb/s on two sets of machines, at the same moment. **Compare only runs of one set, and even those drift by ten points in minutes.**

## What makes a pull late

Figures are the % of pulls on time, whole files / Xet, in one run of 20 s on 24 GB. This is `728f607a`. The second set had the same 80 cores, but its nodes had four each.

| | Nodes of two cores | Of four |
|---|---|---|
| nginx at 12 Gb/s | 98.3 / 97.5 | 99.7 / 99.4 |
| The main job at 12, first and last | 93.5 / 75.7; 90.2 / 72.6 | 94.2 / 83.0; 80.6 / 64.5 |
| at 6 | 98.2 / 96.2 | 98.0 / 93.1 |
| at 3 | 92.4 / 80.1 | 97.5 / 92.2 |
| at 12, reading no reused chunk back (only to see) | 93.7 / 84.5 | 91.5 / 78.5 |
| Pulls alone at 12 | 96.1 / 87.0 | 94.0 / 80.4 |
| with caches of 1 GB (only to see) | 97.6 / 94.4 | 96.0 / 90.2 |
| reading 18 MiB ahead | 97.0 / 90.6 | 96.4 / 86.2 |
| Pulls alone at 3 | 99.0 / 92.6 | 95.2 / 87.5 |

Larger nodes fetched a fifth less, and were no more on time: with two fronts, one crowded host has half of all resolves. The layout stays.

- **The hop to a keeper** made 8 of 12 and 9 of 27 late pulls at 3 Gb/s. Every fetch of hf_xet up to 1.2 took it. A keeper gathers a whole span before it sends any, and is one more machine that may stop.
- **The object store's tail** comes with writes. A short read's p99 was 56 ms with pulls alone, 126 in the main job, and 109 without read-backs. A GET needs two to four of the 13 storage daemons, and in an earlier run second requests won 2 races of 139, since they go to the same ones.
- **Migration's own waits,** for the check of an uncopied file or for a seal, each make up to 1% of pulls late, which is all that the target allows.

A push is late for the same reasons, many times in a row. In the first run, late pushes spent about 0.65 of their allowance in metadata and 0.65 in the object store. Small ones were worst: 1.3 MB took 1.3 s.
By the worse protocol, 29 to 45% were on time at 12 Gb/s, 63% at 6, and 86 to 100% at 3.

## What was tried

All were switches in one build ([the patch](trials/switches-for-separate-machines.patch), against `4c806501`), which also had an early form of the fewer round trips of a cold pull.
These two sets of machines were crowded: the hosts took 3.3 to 6.5 of the gateways' 40 cores. First, pulls alone at 12 Gb/s, in the order in which they ran:

| Change | On time | Late pulls | Fetched for each byte served |
|---|---|---|---|
| None | 83.4 / 67.8 | 340 | 0.46 |
| **(a) No keeper for clients that cannot be redirected** | 91.0 / 82.2 | 186 | 0.47 |
| **(b) That, and steering counts stolen time** | 87.4 / 78.1 | 243, of which one front had 138 | 0.47 |
| (c) That, asking for 8 MiB at once in growing steps, and reading 12 ahead | 86.4 / 78.4 | 250 | 0.51 |
| (d) That, weighing the cache 2.5 times as much and waiting up to 28 ms for probes | 78.3 / 66.4 | 395 | 0.44 |
| d, caching chunks encoded | 77.5 / 69.0 | 387 | 0.38 |
| d, pacing downloads to 100 MB/s and Xet's fetches to 45 | 85.1 / 72.4 | 297 | 0.45 |
| d, with no keepers even for crowds | 62.3 / 55.5 | 605 | 0.44 |
| Ten minutes later: b | 77.2 / 69.2; 84.8 / 78.0 | 407; 280 | 0.49 |
| **(e) b, and the balancer passes over crowded hosts,** each right after one of those | 80.6 / 71.7; 78.0 / 66.4 | 359; 416 | 0.48 |
| e and c | 76.5 / 65.6 | 436 | 0.51 |
| e and d, caching chunks encoded | 86.3 / 76.2 | 277 | 0.38 |
| e, pacing | 68.4 / 56.8 | 567 | 0.49 |
| e, and fronts serve up to 3 MB, not 8 | 84.8 / 72.6 | 313 | 0.46 |
| e, but steering ignores stolen time | 85.7 / 78.5 | 269 | 0.47 |

Only (a) stands out from the drift, and it costs the object store almost nothing. So such a client now uses keepers only in a crowd, which a round of probes finds before a long download.
With (b), the gateways behind the fronts went from 13 late pulls to 17, so its gain is not shown here. With (e), the worst front's late pulls fell from 239 to 100 and from 167 to 105, but of four fronts too few were left, and they were late instead.
Both were [tried again with 20 fronts](264-machines.md).

In the main job, with (e), we let each node have only one long PUT and 4 MiB of read-backs under way. That gave 90.3 / 80.2 between runs of 88.8 / 74.9 and 84.3 / 73.0, and the object store's p99 was 63 ms against 81 and 153.
But migration fell under its 22%, and two transfers were given up after 10 s. It lost, [as it had on one machine](busy-cells.md#two-designs-that-lost).

The other main jobs on those sets were worse. The first set had 69.5 / 61.5 with (c), and 76.6 / 65.9 with (d) and fewer read-backs, while nginx had 97.3. The second had 40.8 / 33.6 with (d) and **35.8 / 23.1** with (e),
and gave up 3 and 41 transfers. One of its storage daemons lost half of its time to its host. No answer was wrong in any run.

Not built: fronts that read no packs, since that is the hop which (a) removes; and a copy of each pack that a second request could really reach, which needs [two cells](../docs/operate/grow.md#two-copies).

## The result

This is `ef2ce29d` on a new reference cluster, with a, b and e, and with the fewer round trips of a pull and of a push. The hosts took 1.5 to 2.8 of the gateways' cores, about as much as in the first table's runs of `728f607a`.
It had 12 mirrors of the legacy hub and not 20, and warm links. **The two builds did not alternate on one set of machines.**

| | On time | nginx, right after | Pushes, the worse protocol |
|---|---|---|---|
| 12 Gb/s | 97.6 / 95.3; 97.8 / 90.2; 96.6 / 91.3 | 98.9; 99.9; 99.4 | 66; 51; 41 |
| The same, with an etcd follower frozen | 93.8 / 84.1 | | 42 |
| 6 Gb/s | 99.8 / 97.9 | 99.4 | 62 |

**The target is still missed.** Of the 206 late pulls at 12 Gb/s, 91 began in the first four seconds. The object store made 35 late, sending 31, a resolve's metadata 27, and the check of an uncopied file 26.
The frozen follower cost nothing for four seconds, and most in the seventh and eighth, when 70% were on time. We did not trace that.
