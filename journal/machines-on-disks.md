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

## A read with its greeting

A new connection to a disk server cost four round trips before its first read was answered: TCP's, the server's number, the client's proof, and the read. With hundreds of disks, most reads are the first on their connection.
The client now speaks first, and signs a read into its opening, which makes two. Such an opening can be sent again by whoever overheard it, so only a read may go with it: that gives the same bytes that were overheard.
Keeping a connection to every disk would make one, but a node's connections may not grow with the disks. This was not timed by itself.

## Where a read waits

To stop guessing, [a build](trials/log-of-disk-calls.patch) logged every call at both ends, and every stall of a thread. It had that greeting, and holders that check reused chunks themselves.
It ran on 35 machines, with the same load for each of 18 servers. These hosts were quieter, so the figures are no gain over those above. The runs are in their order.

| 6 Gb/s | On time | Pushes, the worse protocol | A front's read of under 64 kB: p99, ms | Of over 1 MB: median; p99 |
|---|---|---|---|---|
| nginx | 99.7 | | | |
| The whole job | 97.7 / 96.5 | 65 | 66 | 16; 93 |
| With a second request after 10 ms, and no budget | 94.5 / 92.6 | 71 | 130 | 20; 190 |
| The whole job | 95.4 / 89.3 | 52 | 82 | 15; 84 |
| With that second request | 94.7 / 95.3 | 42 | 31 | 21; 103 |

In the third, 33 of 49 late pulls went to one client on a crowded host.

**So the second of those guesses was right after all, at least here.** A read took 1.2 ms inside the disk server at the median, and 81 at p99. One in fifteen took over 30 ms, and stalls of the machine explained a tenth of that time or less.
The slow reads of one disk ended together, 100 ms apart, which is when its allowance is renewed. The three holders of one popular triple each read 70 MB/s, and the quietest disks 14 to 25. Two thirds of the slow reads came after their disk had sent over 8 MB in the last 100 ms.
We cannot explain why the kernel's counters showed so little of this in the first visit.

An early second request did not help. It reads the same bytes twice, from disks that are short of exactly that, and the p90 inside the servers rose from 13 to 45 ms. Each request that is dropped also closes its connection.

**Instead a disk that is behind now says so.** If its oldest read under way began over 6 ms ago, it declines a new one at once, and the node asks the next holder. That costs a round trip and no bytes, and needs no knowledge of the disk's speed.
The read that first meets an empty allowance still waits. Pacing each disk to a rate that the operator states would spare that one too, and was not built.

## 72 machines again

`f1d5439f` has that, the greeting, a second request after 50 ms, holders that check reused chunks, and a quicker codec. It ran on a new set of machines with the first visit's layout.
**nginx did better here too, so the two visits do not give the gain of those changes.** No two builds took turns on one set.

| 12 Gb/s | On time | nginx, just before | Pushes, the worse protocol | Migration, % | Gb/s for each busy core |
|---|---|---|---|---|---|
| The whole job | 99.1 / 97.0 | 99.9 | 58 | 21.4 | 1.36 |
| | 97.1 / 96.8 | 99.5 | 66 | 21.6 | 1.44 |
| | 93.3 / 89.1 | 99.6 | 70 | 22.9 | 1.36 |
| With half of all pulls for one file, and one chunk in every file | 97.1 / 94.5 | | 65 | 21.0 | 1.57 |

**The target is missed.** It was within two points of nginx, with 80% of pushes, and these runs are 2.9, 2.7 and 10.5 points behind. No transfer failed. In the third run, 55 of 118 late pulls went to two clients, and 62 lost most in sending. Their hosts were crowded then, and had not been during nginx's run.
In the first two, disk servers made 21 of 70 pulls late, the legacy hub and file checks 25, sending 17, and etcd and tokens 6. Late pushes spent about as long at the disks as at etcd. A pack of over 3 MB took 280 ms to store at the median, and a second at p90, since it is received whole and then written at 100 MiB/s.

## 256 machines

The same build had 124 gateways, 24 of them fronts; 18 workers; eight etcd groups; and 118 disks in three zones. At 54 Gb/s, each server had the same load as above, and each pulling machine 1.8 times as much.
The hosts were crowded: they took 32 of the gateways' cores during nginx's run, which used 40. Each row ran once.

| 54 Gb/s | On time | Delivered, Gb/s | Pushes on time | Given up: pulls; pushes | Migration, % |
|---|---|---|---|---|---|
| nginx | 85.0 / 84.3 | | | None | |
| The whole job | 49.5 / 43.7 | 48 | 16 | **526 of 6,648; 13,** after 10 s | 23.0 |
| With the faults below | 38.5 / 33.3 | 51 | 6 | **212; 1,** after 30 s | 20.8 |

**It does not scale yet.** The distance from nginx grew from 3 points to 41, and transfers failed. The start, the tokens, migration and etcd's groups all kept up.

**The failures gather on the most popular repository.** The report keeps one late pull in eighteen. Of those that were given up, all but one had switched, and each of over 7 MB had the size of that repository's files. Those whose time the nodes reported had spent it waiting for disk servers, or for a fetch that was.
The logs of the servers were not fetched, so the rest is from reading the code, and from arithmetic. The pushes that failed were not traced.

- That repository gets about a sixth of all pulls. Its files are a thousandth of their real size, so its few packs lie on a few disks, which give 100 MiB/s each. If half of its bytes miss the caches it needs 380 MB/s, which is more than a triple can give.
- Gateways share a fetch through its keeper only in a *crowd*, which is four downloads of the same content at the gateways that were probed. Fronts serve short pulls without probing. So 124 small caches mostly fetch for themselves, and keepers carried 9% of what disks did.
- **Our own repeats then multiplied the load.** After 0.5 s a read went to the second holder, and then to the third, with no budget. The early second request has a budget, but each node starts with 64, which is 8,000 reads for this cluster.

The last is mended: a read now waits in line at one holder, and is only offered to the others, which decline it while they are behind. In a test with three holders that take 8 s, 20 reads now wait in line 20 times, where they did 120 times. **That has not run on separate machines, and does not lower the demand.**
The next step is to take a volume whose holders all decline for a crowd, so that its bytes go through keepers, and to let a disk server drop a waiting read whose caller has gone. At 250 Gb/s that repository needs the links of some sixteen gateways.
One machine can show this, with a hundred gateways in one process and disks of limited speed. Do that before paying for 1,000.

Reads of repositories' records also grew faster than the load: 117,000 in a run, or 18 for each pull, where all reads of names had been 10 to 13 for each. The estate had five times the repositories, so we suspect the examination of new tokens.

### Under faults

Two gateways and a worker, with their disks and all in one zone, were destroyed 10 to 18 s into the load. Another zone was then cut off for 5 to 10 s. **That cut began 2 s after the last transfer had started,** since each destruction took seconds and delayed the plan.
No answer was wrong, and the migration finished. With `repair_after` at 20 s, two of 446 volumes were still short of a copy 35 s after the last destruction, and none had fewer than two.
The machines were given back then, to keep enough for 1,000. So `verify` did not end, no history was recorded, and no etcd member lost its power.

## What the visits cost

| Machines | Core-hours | Of which to start them and copy the programs |
|---|---|---|
| 72, the ladder | 24 | 5 |
| 35 | 10 | 2 |
| 72 | 23 | 5 |
| 256 | 88 | 37, in 4 min 20 s |

From then on, the first report comes after 130 s, and each further main job takes 80 to 110. If the start grows with the machines, 1,000 need some 12 minutes for it, which is half of their visit.

## The questions for 0.4

One machine can show that [popular content](popular-content.md) spares its disks, but not with a hundred real links, hosts and etcd groups. So:

3. Do 256 machines now deliver 54 Gb/s with no failed transfer? Do the promises hold there when 2% of the servers are destroyed, an etcd member loses its power and a zone is cut off, all under that load?
4. If they do, what breaks on 1,000 at 250 Gb/s, and how fast is migration alone?

## 256 machines again

`39c9a151` has keepers for each stripe of a popular pack, and writes that no longer wait in the reads' line. It was built without link-time optimisation, as were the builds below.
There were 125 gateways, 25 of them fronts; 17 workers; eight etcd groups; and 117 disks in three zones. **These hosts were the most crowded yet:** three of the 51 pulling machines lost half of their processor time or more, and a fourth needed 1.6 times as much as others. Each row ran once.

| 54 Gb/s | On time | Delivered, Gb/s | Pushes on time | Given up: pulls; pushes | Migration, % |
|---|---|---|---|---|---|
| nginx | 64.3 / 63.2 | | | **20,** after 10 s | |
| The whole job | 38.4 / 37.3 | 53.0 | 8 | **21 of 7,133; 13 of 382,** after 10 s | 20.5 |
| With the faults below | 13.7 / 12.9 | 54.0 | 0 | **1;** 0, after 30 s | 11.3 |

The report now keeps every failed transfer, so each is traced.

- **Twenty pulls** went to those four machines, and spent 7 to 10 s in sending, with no wait of over 1.1 s. The most popular repository had two of them, where it had had most of 526.
- **One pull** waited 8.3 s for the check of a file that was still on the legacy hub.
- **The pushes** had 45 to 186 MB, and twelve went to repositories that had not switched. Those by Xet spent 2 to 4 s storing packs and 1 to 4 s in the gateway's queue, and most were then still waiting for the answer to their shard.

The dearest step of our own had moved from the disks to the keepers: 885 late pulls lost most at a peer, and 209 at a disk. Keepers carried 45% of the bytes that missed a cache.
Reads of repositories' records had risen to 27 for each pull, or two thirds of all reads of etcd.

### Every promise, under faults at peak

`torture load` ran with 72 clients for 70 s, from 8 s before the load. Counted from the load's start:

| Seconds | Fault |
|---|---|
| 2 to 6 | Two gateways and a worker were destroyed with their disks, all in one zone. That is 1.8% of the servers. |
| 6 | An etcd member of another zone lost its power and its unsynced writes. It was started again at 22. |
| 9 to 21 | That second zone was cut off: a third of all nodes and disks, and one member of each etcd group. The cut took up to 5 s to reach every machine, and 2 s to heal. |

| | |
|---|---|
| The main job | No wrong answer. 621 of 6,918 pulls waited over 2 s, and the longest 20.7 s. The pull that was given up went to a starved machine. |
| The history | 37,080 operations and 20 switches. **Every promise was kept.** We wrote the list of faults from the times of our commands, and checked once. |
| Writes | During the cut, the longest time without a commit was 0.7 s. |
| Repair, with `repair_after` at 20 s | None of 866 volumes was short of a copy 62 s after the destruction. |
| Migration | All 1,070 repositories switched. `verify` read that run's 84 GB back in 37 s. |

Three things fell short of what we meant to show. The history's own collections did not finish within its 70 s, so **nothing was swept beside it.** One collection afterwards swept 3 packs and compacted 22, and it ended during the audit.
The audit ran with the legacy hub still on. And a `verify` of all 261 GB, beside that collection, had not ended after 140 s, when the machines were given back.

With all 139 nodes as workers and no clients, 78 GB migrated in 46 s, or 13.5 Gb/s. Nothing moved for 5 s, then about 30 Gb/s for 18 s, and the tail took 20 s. That plateau is 1.2 Gb/s from each of the hub's 25 mirrors.

## 256 machines, a third time

`d2dc79ac` sends less through keepers, leaves a stalled keeper sooner, copies an upload to the legacy hub straight from the disks, and spaces out the examination of new tokens.
The layout was the same, but the pulling machines had four cores. That is a change of the laboratory, and these were other hosts, so **the table gives no gain of the product's.**

| 54 Gb/s | On time | Delivered, Gb/s | Pushes on time | Given up: pulls; pushes | Migration, % |
|---|---|---|---|---|---|
| nginx | 82.8 / 82.6 | 54.0 | | **1** | |
| The whole job | 49.6 / 45.3 | 53.8 | 11 | **4 of 6,773; 4 of 393** | 21.6 |

The four pulls went to two machines whose hosts took over half of their time, and spent 7 to 9 s in sending. More cores did not help those. The four pushes had 60 to 195 MB and went to repositories that had not switched. Each spent 2.7 to 5.1 s at the disks.
Keepers carried 18% of the missed bytes, down from 45. Reads of repositories' records fell from 27 to 10 for each pull, but that work is [only put off](starts-and-new-tokens.md).

All three of these visits gave each pulling machine 1.8 times its load on the 72. So none of them is the 72 made larger, which is what the second question asks for. One more visit keeps every proportion: 260 machines, 134 servers and 43.5 Gb/s.

## 260 machines, in the proportions of the 72

The same build had 98 gateways, 19 of them fronts; 15 workers; seven etcd groups; 94 disks; and 84 pulling machines.

| 43.5 Gb/s | On time | Delivered, Gb/s | Pushes on time | Given up | Migration, % |
|---|---|---|---|---|---|
| nginx | 99.0, by the worse | 43.5 | | None | |
| The whole job | 80.7 / 74.7 | 43.5 | 25 | None | 22.9 |

**No transfer failed, which was the condition for the last visit.** It was met narrowly, and on the third try of this build and the one before: the longest push took 9.93 s of its 10.
**The target of scaling is missed.** The distance from nginx was 24 points, where it was 3 to 10 on 37 servers. Of 1,178 late pulls, 421 lost most in waiting for disks, keepers or another request's fetch, 363 for etcd and tokens, 253 in sending, and 123 at the legacy hub or in file checks.
The etcd machines were 46% busy, and their hosts took another 13%. A short pull's reads of metadata took 8 ms at the median and 83 at p99, of an allowance of about 100.

## 500 machines

**A thousand machines were asked for and refused; 500 was the most that was lent.** So this visit offered 125 Gb/s, the same load for each machine as 250 on 1,000.
There were 240 gateways, 48 of them fronts; 35 workers; 16 etcd groups; 227 disks; and 112 pulling machines. The hosts took 14 to 21% of the gateways' time. The rows are in their order, each ran once, and no answer was wrong.

| Build | Run | On time | nginx | Delivered, Gb/s | Pushes on time | Given up: pulls; pushes | Migration, % |
|---|---|---|---|---|---|---|---|
| `d2dc79ac` | 125 Gb/s | 37.2 / 32.7 | 83.6 | 99 | 0 | **4,096 of 16,163; 761 of 866** | 2.3 |
| | 50 | 61.8 / 54.3 | 92.6 | 49.9 | 23 | **1; 2** | 22.0 |
| | 85, with half of all pulls for one file, and one chunk in every file | 64.2 / 62.7 | 95.0 | 85.0 | 17 | 0; **2** | 20.4 |
| | 50, with 2% of the servers killed, and clients that retry | 61.1 / 56.6 | | 50.0 | 25 | None | 21.4 |
| With [shared reads of the orders](bugs/slow_orders_are_read_by_all.md), on a new store | 125, with the first row's seed | 25.3 / 24.5 | 83.2 | 118 | 0 | **800; 391** | 8.3 |

nginx gave up 8 and 14 pulls at 125 Gb/s. **No load that was tried came within two points of it.** The second build also has the day's other fixes, to rights, to disks and to pulls of migrating files.

**What broke is the first etcd group.** It holds migration's orders, and a request with a legacy token reads those, from a copy that lasts under a second. In both runs at 125 Gb/s, two of its members were busy or stolen from for over nine tenths of the time.
Of the failed pulls, 93% and 97% were of private repositories. The fix cut the failures, and the share on time fell, probably because the pulls and pushes that had failed early now took their share of the machines.
Some failures read "resolve gave no x-repo-commit", after 7 s. That is when a gateway redirects a waiting client to itself, which the real library follows and the load generator does not. They count as failed, though some would have ended within 10 s.
The report keeps 200 failures of a run, so these were traced by kind and not one by one.

Popular content did not swamp the disks: with half of all pulls for one file, the disks gave 0.25 bytes for each byte served, and no pull failed. A restart of all 275 nodes took under 15 s, and making the store 26.

Reads of repositories' records were still the largest kind, at 270,000 to 410,000 a run. The hub listed five estates, which makes each token dearer than one estate would.

**Migration alone** took 111 s for 167 GB on 275 nodes, or 12 Gb/s, with 36 in its best three seconds. The target is 400. It moved in bursts, and we did not trace that. The 35 workers alone had migrated 84 GB in 48 s, which is quicker.
With the shared reads, on the new store, it took 68 s, or 20 Gb/s. It reached 59 at best, and its last 25 s moved almost nothing.

### What to do next

1. Take the first group out of a request's path. It needs only to know whether `verify` has released the hub, which could be told to nodes with their heartbeats. Until then, give that group larger machines.
2. Let holders pass a pack on as it comes, so that a gateway sends it once.
3. Examine a token without reading its owners' repositories.
4. Have the load generator follow the redirect to itself.

These four visits cost 123, 72, 57 and 429 core-hours. Starting 500 machines and copying the programs took six and a half minutes.
