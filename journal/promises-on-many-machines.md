# The promises on 240 machines

## The questions, written before the run

[The last visit with faults](machines-on-disks.md#every-promise-under-faults-at-peak) fell short in three ways: nothing was swept beside its history, its `verify` did not end, and its audit ran with the legacy hub on.
One machine cannot make up for that. It has no hundred disks in three zones, no etcd groups on separate machines, and no store whose collection is shared among many workers.

1. At 0.25 Gb/s for each machine, does a recorded history keep every promise while 2% of the servers are destroyed, an etcd member loses its power and a zone is cut off, with collections sweeping beside it?
2. Does `verify` of the whole estate then end, and release the hub?
3. With the hub off and cold caches, is everything still there?

We ask for 256 machines, which is the size of that visit, and plan on about 200 core-hours.

**The answer to all three is yes, in one run.** The faults cost time: 13 pushes were given up, and the cut held uploads in the sound zones for up to 15 s.

## The method

The request for 256 machines failed, and one for 240 succeeded ten minutes later. So the load was 60 Gb/s. The build was a release build of `2f33f88e`.

| Machines | Role |
|---|---|
| 114 | Gateways, 22 of them fronts. The other 92 each had a disk server. |
| 16 | Workers, each with a disk server |
| 24 | Eight etcd groups, with one member of each in each of three zones |
| 60 | Clients of the main job |
| 25 | The legacy hub and its mirrors |
| 1 | The operator, and the clients of the history |

All had two cores, except the hub's and the operator's, which had eight. The disk servers' disks were held to 100 MiB/s and 2,000 operations a second, and `repair_after` was 30 s.
Traffic passed through tunnels on the machines' own cores, and the hosts took 11% of the gateways' time. nginx did not run, so the shares on time cannot be compared with other visits.

- The main job was `bench machine --seed 7101 --seconds 75 --warm-links --stay --run 60,outside-faults`, on an estate of 299 GB.
- Two `torture load` recorded the history, with seeds 81100 and 81101, `--duration 200s --stint 16s --collectors 0`, and 36 clients each. Each knew 25 gateways, among them the three that were to be destroyed.
- Three loops ran `gc run --grace 0s --max-delete unlimited --upload-timeout 60s`, begun 15 s apart and with no limit on their time. Torture's own collectors give up after a minute, which is less than a collection takes here.
- Then came `migrate start`, `wait` and `verify` for everything, a last collection, and the audits.

Seconds count from the start of the main job's load, which ended at 75. The history ran from -23 to 185.

| Seconds | Fault |
|---|---|
| 5 to 9 | Three gateways and a worker were destroyed with their disks, all in the first zone. That is 2.6% of the 154 servers. |
| 12 | The member that had led the first etcd group when the store was made lost its power and its unsynced writes. It was in the third zone. It was started at 22, and voted again at 26. |
| 33 to 59 | The second zone was cut off from the other two. Clients and the hub still reached it. The cut took 3 s to reach every machine, and 4 s to heal. |

We wrote the list of faults from the times of our commands, and did not change it. It excuses what the struck gateways and etcd members may cause, and nothing for the disks.

## Every run

| Run | Result |
|---|---|
| A rehearsal in `bench namespaces` | Ended by hand before its load, since our script was too slow to find its processes. |
| The same again: 18 machines, 0.1 Gb/s, and a kill in place of the power loss | Every promise was kept, in 23,197 operations. |
| 256 machines | None could be started. It cost 33 core-hours. |
| 240 machines | Below. It cost 144 core-hours, of which 41 went to starting them and copying the programs. |

## The promises

| | |
|---|---|
| The history | 109,321 operations and 67 switches. **Every promise was kept.** Of the 1,121 operations that got no answer, 1,112 had gone to a destroyed gateway, and 9 to one that was cut off. |
| Writes | During the cut, the longest time without a commit was 0.8 s. |
| Collections | Four ended during the history. They swept 449 packs and compacted 49. Four more ended before the audit, which swept 992 and compacted 466. Two were sweeping while the machines were destroyed and the power failed, and three ran through the cut. None failed. |
| `verify` | It compared 1,324 repositories and 16,127 commits, read back 358 GB, and **released the hub after 132 s,** with collections beside it. Two commits had missed their switch and been applied anew. |
| The audit, with the hub and its mirrors killed | 41,307 operations, and no promise broken. |
| The same, after every node had been killed and started without the hub's settings | 41,307 operations, and no promise broken. |
| The main job's estate, after that restart | Its 1,236 repositories listed as before, with all 8,301 large files that the hub had. All 9,410 large files, of 354 GB, were downloaded in 54 s and had their hashes. |
| Repair | No volume was short of a copy 100 s after the destruction, and 46 s after the cut had healed. During the cut 33 volumes had one reachable copy, and none had none. |
| Logs | No panic, in the logs of the machines that were left. |

The estate's check would not notice a push to a switched repository that had vanished before the first listing. Only the history covers such writes.

`check --read-data` did not end. It runs on one worker, which had read 14.6 of 92.5 GB after 132 s, and we gave the machines back.

## What the faults cost

No pull failed, of 28,733, and no answer was wrong. Clients retry after 10 s of silence, and give up after 30 s.

| Pulls that began at | On time, % | Waited over 2 s |
|---|---|---|
| 0 to 5 s | 67 | 1 |
| 5 to 12 s, after the destruction | 72 | 5 |
| 12 to 33 s, after the power loss | 83 | 0 |
| 33 to 59 s, in the cut | 48 | 2,949 |
| From 59 s | 60 | 133 |

**Most of those waits are the laboratory's.** Its balancer asks only `/health/prompt`, and not `/health/ready`, so it went on sending clients to gateways that were cut off. Of 3,088 pulls that waited, 2,951 had asked such a gateway, and 3 a destroyed one. We did not trace the other 134.

**Thirteen of 1,484 pushes were given up.** Twelve were at gateways in the zone that was cut off. The other was at a sound gateway, to a repository that had not switched. Its shard waited 23 s for metadata, from about the moment of the cut, and we did not find out why.

**Uploads in the sound zones waited 10 to 15 s for the disks** if they began in the cut's first seconds, even those of a megabyte. Every triple has a disk in each zone. A node gives a silent disk 1.5 s and then tries another triple, which has another of that zone's 36 disks.
That explanation is from reading the code, and fits the times: the waits ended when the store came to list those disks as silent. The store had 361 volumes before the cut, and 1,163 near its end.
One machine shows it too. With 20 of 60 disk servers frozen, all of one zone, an upload of 200 kB waited 10 to 12 s at each of three gateways.

**A collection took 83 to 166 s beside the load and the other collections.** The first, which ended before the main job began, took 15 s, and the last, beside `verify` alone, 60 s. The two slowest spent two minutes in sweeping, and we did not trace why.
