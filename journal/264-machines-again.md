# 264 machines again, with two builds in turn

[The first visit](264-machines.md) missed nginx by 5 to 9 points at 30 Gb/s. This one asked [the same questions](short-pulls.md#the-questions) after the changes to [short pulls](short-pulls.md), [zones](zones.md),
[migration's waits](migration-waits.md) and [the cache](cache-policy.md). **They remove a third of the late pulls, and the target is still missed at both loads that ran.** So we did not run 1,000 machines.

## The visit

There were 76 gateways, 22 of them fronts; 16 workers; six etcd groups; and two cells of 34 storage daemons, with one copy of each pack. 58 machines pulled, 10 pushed and 17 were the legacy hub.
etcd had been the busiest role and the disks the fullest, so both got more machines than before. We compared no other division. The balancer kept clients in their zones, for both builds and for nginx.

**These machines were much more crowded than the first visit's.** The hosts took 15 to 18 of the gateways' 152 cores, against 7 to 11 of 160, and the same work took a quarter more processor time.
Both builds did far worse here than an older one had there. So the two visits cannot be compared, and we cannot rule out that the new division or the zones did some of the harm.

A newer build raises the store's format level, so each run at 30 Gb/s had a new store. Each pair had one seed, and the newer build ran first.

| 30 Gb/s | `bb81bbad` | `bdb82f1e` | nginx |
|---|---|---|---|
| Whole files, % on time | 84.0, 78.4, 79.0 | 85.9, 87.9, 85.5 | 99.2, 99.0, 97.0 |
| Xet | 74.9, 69.3, 70.0 | 81.7, 85.5, 82.3 | 99.4, 99.2, 97.1 |
| Gb/s on time | 24.4, 22.2, 23.7 | 24.7, 25.3, 26.4 | 29.9, 29.8, 28.7 |
| Pushes, by the worse protocol | 19, 14, 8 | 18, 18, 13 | |
| Given up after 10 s: pulls; pushes | 6, 1, 0; 0, 1, 2 | None; 0, 1, 1 | None |
| Fetched for each byte served | 0.48, 0.52, 0.50 | 0.53, 0.54, 0.53 | |

The older build's last run had three estates on its legacy hub, and not one. At 10 Gb/s the newer had 96.4 / 93.8% against nginx's 99.5, with migration at 21.5% of the reads. Pulls alone at 30 had 95.1 / 94.5. No answer was wrong.
One start failed, because we had left the previous store on the storage daemons' disks. That cost the time for a run at 45 Gb/s.

| Late pulls of the three runs, by where they lost most | `bb81bbad` | `bdb82f1e` | nginx |
|---|---|---|---|
| The object store, tables, and fetches shared with others | 1,143 | 628 | |
| Sending, and the network | 779 | 480 | 174 |
| Metadata and tokens | 387 | 320 | |
| The legacy hub, file checks and seals | 235 | 262 | |
| All else, mostly keepers | 82 | 2 | |

## Why it is missed

nginx's pull needs two machines to be running, for two round trips. Ours needs the client, a front, two etcd members for each read, a gateway and two to four storage daemons for each GET, over ten or more round trips.
At any moment a quarter or more of these machines are on crowded hosts. Gateways and one etcd member in three can be avoided. Storage daemons cannot, and [an early request to a second copy](short-pulls.md#two-copies-and-an-early-second-request) gained nothing.
Even with no push and no migration, we were four points behind nginx here, and within about a point on [106 less crowded machines](short-pulls.md#what-each-change-gains).

The waits for the legacy hub did not become fewer, though on two machines a check [had become faster](migration-waits.md). The hosts took two thirds as much from its mirrors as those used.

## Under faults

During a main job at 30 Gb/s, `torture load` ran with 72 clients for 80 s. From nine seconds into the main job, and within twelve:

- a front, another gateway, a worker and a storage daemon were destroyed, which is 2.2% of the servers;
- an etcd member lost its power and its unsynced writes. It was started 30 s later, and voted after another three;
- all storage daemons of one cell were cut off, for 10 to 19 s.

During the cut the provider reported one more front's machine as lost, with its logs. The other fronts had used at most 200 MB of their 8 GB, so it had probably not run out of memory.
We wrote the list of faults from the times of our commands, added that front from the last moment at which it answered, and checked once.

| | |
|---|---|
| The main job | No wrong answer. 68.7 / 65.4% on time. 221 of 3,759 pulls waited over 2 s, and one 27 s. **Seven pulls and six pushes were given up after 30 s.** |
| The history, with its audit after the legacy hub was turned off | 45,970 operations and 36 switches. **Every promise was kept.** |
| Collections with no grace, during that history | Four finished, and swept or compacted 73 packs. |
| One more, beside `verify` | It took 72 s on 199 GB of files, and swept 26 packs. Other workers did 74 parts of it. |
| The migration | All 860 repositories switched, the giant's 297 among them. |
| `migrate verify` | It read 199 GB back in 3 min 52 s, and released the hub. |

The audit came after the last sweep, at gateways to which the load had sent no request of its own, but whose caches were not emptied. With one copy, half of all packs were out of reach during the cut. Why some waits outlasted it is still not traced.

## The round's start, once

On one set of the reference cluster's machines at 12 Gb/s, `020d30f` had 14.6 / 9.9% on time, nginx 99.2, and then `bb81bbad` 98.2 / 94.0. They served 4.7, 11.8 and 11.8 Gb/s on time. `020d30f` runs only unscaled, but the legacy hub and file checks made just 4 of its 1,348 late pulls.
