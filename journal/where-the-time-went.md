# Where the time went in release 0.4

## The questions, written before the runs

One machine shares its processors, its disk and its loopback among all processes, so it cannot show a single etcd group, a single disk or a single link giving way. About 500 machines of two cores at 125 Gb/s are half of the target at its full load for each machine, and the smallest size at which transfers are known to fail. We did not ask for 1,000, which would have cost twice as much.

1. At 125 Gb/s, how long do pulls, pushes and migration take, beside the limit of this hardware? Up to the 90%, are the machines computing, sending, on disk or waiting, and for what?
2. Is the first etcd group what gives way? If so, which records are read there, and what does taking them out of a request's path gain by itself? What gives way next?
3. At a load where nothing is saturated, what makes pulls and pushes late?
4. Why does migration alone reach only 20 Gb/s, and what do the last workers wait for?
5. What happens when 2% of the servers are killed under load?

## The table

We ran commit 673b733c, with added logging, on 500 machines: 240 gateways, 35 workers and 16 etcd groups, with disks held to 100 MiB/s and 2,000 operations a second. Loads lasted 20 s. It cost 503 core-hours, 134 of them for starting. Each run was made once, and hosts stole 12–22% of the servers' time, so **differences under ten points prove nothing**.

| | Pulls, 125 Gb/s | Pushes beside them | Migration beside them | Migration alone, 167 GB |
|---|---|---|---|---|
| Result | 17% on time (nginx 84%) | 2% on time | 18% of read bytes | 18 Gb/s |
| Took, and the limit | 27.4 s, 21.4 s | 29.9 s, 21.6 s | 39 s, 21 s | 73 s, about 12 s |
| Half, 90%, last machine | 22.2, 24.0, 27.4 s | 23.8, 26.1, 29.9 s | 30, 38, 39 s | 44, 57, 67 s |
| Typical, slowest 1% | 333 ms, 8.0 s (nginx 74 ms, 3.9 s) | 2.4 s, given up at 10 s | a strand 4.9 s, 23 s | a strand 6.4 s, 39 s |
| Machines: computing, sending, stolen, idle | gateways 17, 40, 24, 19% | the same gateways | workers 21, 35, 17, 27% | 6, 15, 13, **66%** |
| Disks busy | 5% | 5% | 5% | 2% |
| The work's time, up to the 90% | network and sending 40%, **cold reads 31%**, etcd 14%, tokens 6%, hub 5% | **etcd 37%**, disk servers 23%, network and sending 14%, queue 12%, tokens 8% | etcd 30%, window 24%, hub 21%, disk servers 12% | **etcd 63%**, window 17%, hub 11%, disk servers 7% |
| Why the last were last | Slower machines: 113 of the worst 159 touched one that lost 30% or more. | Waiting: etcd 53%, tokens 19%. | More work: strands of 0.8–1.5 GB. | Waiting: one etcd group held them back, and 24 strands started late. |

Sending is all kernel and tunnel time. A cold read waits for a disk server, a pack's table, a peer's cache or another request's read. etcd's machines were 71–82% taken, the hub's 32%.

**The limit.** Transfers can end when the schedule does, plus the last one's 50 ms and size at 1 Gb/s. Nothing else binds: the disks could give 190 Gb/s, and nginx drove the same links with 22% of the gateways' cores at a round trip of 3 ms. It had 96% on time where both machines lost under 10%, and Tessera had 36%. Migration beside pulls is held to 31 Gb/s. Alone, 275 nodes at the 0.39 Gb/s that one worker reached would give 107 Gb/s, which the mirrors and disks allow.

So **gateways are busy under pulls, while pushes and migration wait for etcd.**

## Every run

The runs shared three stores, so some followed others on the same one.

| Run | Gb/s | Pulls on time, whole file / Xet | Pulls failed | Pushes on time, failed |
|---|---|---|---|---|
| nginx | 125 | 84 / 84% | 0.1% | |
| Real requests, from memory | 125 | 81 / 76% | 0.2% | |
| Logging only, seed 1 (the table) | 125 | 20 / 17% | 0.5% | 2%, 7% |
| Both trials, seed 1 | 125 | 33 / 29% | 0.3% | 4%, 6% |
| Unchanged, seed 3: **collapse** | 125 | 23 / 19% | **12%** | 1%, **60%** |
| Orders trial, seed 3: **collapse** | 125 | 40 / 33% | **13%** | 6%, 21% |
| Both trials, pulls alone | 125 | 56 / 55% | 0.03% | |
| The same, reading 32 MiB ahead | 125 | 38 / 37% | 0.03% | |
| nginx | 40 | 89 / 89% | none | |
| Logging only | 40 | 65 / 63% | none | 40%, 0.7% |
| The same, 2% of servers killed | 40 | 59 / 54% | none | 28%, none |

Migration alone ran twice, at 18.2 and, with the window trial, 19.4 Gb/s. A group **collapsed** both times.

At 40 Gb/s, gateways were 42% taken. Of 1,831 late pulls, 511 lost most at disk servers, 552 in sending and the network, 216 at etcd and 185 at a peer. A small push took 433 ms where 269 are allowed, and 244 of them were 20 trips to etcd in a row. After the kill, pulls were on time as often as before it.

## What gives way

**Any etcd group can collapse**, for 18 s in the unchanged run. It happened in four of six heavy runs: three times to the first group, and once to the eleventh, where two members had lost 22–29% of their time. The first group has only 1.6 times another's requests, and the orders are 12% of its calls.

In the orders trial, a read there took 1,596 ms, against 20 ms elsewhere. The members that were behind received 2,350–2,600 requests a second, and the leader 1,067. **45–54% of their requests were repeats**, against 1–5% in healthy groups. They synced their databases 0.3–0.6 times a second instead of twice, and copying the unsynced buffer rose from 7% to 28–41% of their processor time.

The code suggests why, though we did not test it. Every node polls a member that is behind, from 1 ms on. Its lanes widen from 2 batches to 16 just then. The guard skips the sync turn of a member whose status takes over 100 ms, which makes each read dearer. The eleventh group also got twice another's commits. The excess matches the conflicts of migration's notices, so workers probably keep racing for the same notices while their board is slow.

## What the trials gained

- **Requests never wait for the orders.** Failed private pulls fell from 1,588 to 349, and failed pushes from 501 to 178. The group still collapsed, and as many pulls failed, mostly of the most popular repository.
- **Tokens' examinations read no repositories**, with the first trial. etcd's calls fell by 46%, its read requests by 17% and its cores by 9%. Twelve points more pulls were on time, on slightly quieter hosts.
- **The window stays at least 1, and strands divide sooner.** 90% of workers had finished after 42 s instead of 57, but the whole gained 6%. This trial's own reads may have tipped the first group.

We guessed wrongly that the orders sink the first group, that sweeps make migration's tail, that the disks are slow, that half the calls are half of etcd's work, and that reading further ahead helps.

## Five changes, in order

Every gain is an inference, and the files are under `crates/`. Three hours should hold the first two and part of the third.

1. **Ask a lagging etcd member less, and never skip its sync.** Share one poll among a node's waiting reads, back off for the member as a whole, and keep its lanes narrow. Reproduce it first, with about 250 clients and two starved members on one machine. Failures should fall to those of runs without a collapse: pulls from 12% to 0.5%, pushes from 60% to 7%. Migration alone should double, since 80% of its waiting for etcd was at one group. The files are `metadata/src/etcd/{member,receipts,pairs,batcher,backoff}.rs` and `etcd-guard/src/sync_turns.rs`. It endangers **fresh** and **saved**, if a read joins one in flight.
2. **Stop tokens' examinations from reading every owner's repositories.** Examinations, trials and questions are 52% of etcd's 31,100 calls a second, and requests only 25%. Also move the scan of `member-removals` out of requests: each node's first new token reads all 4,096 partitions, a quarter of all keys read. Expect at most 12 points. The files are `hub-takeover/src/names/seen.rs`, `rights/{name_conflicts,late_trials}.rs` and `accounts/src/role_overrides.rs`. It endangers **kept** and private repositories' rights, so `models/lazy_rights.pml` must still hold.
3. **Make fewer commits, and fewer trips in a row.** Of migration's 102,300 commits, hints are 26%, jobs 19% and notices 16%, and 38–58% of the notices conflict. A push makes 20–35 trips. Without any wait for etcd, 73% of pushes would be on time at 40 Gb/s instead of 40%; expect half of that gain. The files are `store/src/hint.rs` and `jobs/src/queue/{job_board,scheduler}.rs`. Start with the notices. They cost only time when lost, hints endanger only deduplication, jobs endanger **kept**, and merging pins or intents endangers **saved** and **reachable**.
4. **Shorten the cold read.** This has the highest ceiling for the main number, and no tested remedy. With its waits subtracted, 48% of pulls would be on time instead of 19%, and at 40 Gb/s 85% instead of 64%. The cache missed 78% of bytes, and gateways sent 1.65 bytes for each one served. Disk servers waited for a core 7.6 times as long as they ran, so try a higher priority first. Steering waits 8 ms for answers, while the typical round trip was 8.5 ms. Expect 5–15 points. The files are `peers/src/steering/mod.rs` and `store/src/read/`. It endangers **exact**.
5. **Open migration's window sooner, and divide long strands.** The window is 17–24% of jobs' time, and the last sweep waited on a window of 0.06. Expect a quarter less time, but only after the first change. The files are `legacy/src/window.rs` and `hub-takeover/src/work/strands.rs`. It endangers **kept**, and could overload the legacy hub.

## Bugs at the limit

We saw no wrong byte and no panic. The servers' logs of the run with killed machines were not gathered.

- The collapse also brings `no second etcd member confirmed a read`, `the metadata store did not say whether a write took effect` (six jobs), and heartbeats that time out.
- In two collapses, 557 pulls failed after 7 s with `the answer is malformed: resolve gave no x-repo-commit`. By our reading the gateway redirects to itself, and `lab/driver/src/transfer.rs:126` does not follow.
- Creating a store logged `the record of its progress is out of reach … markers/progress/00000000000000000000/etcd-group-12 is listed, but not found` 213 times in two of three stores. It passed by itself.
- After the kill, one pull waited 12 s in the check of an uncopied file. At 125 Gb/s, 14 pulls were given up there, 16 waiting for the hub and 35 in sending.
- Every request for a node's `/metrics` reads the first etcd group.
- `migrate wait` returns 6–8 s after the last job. We did not trace why.

The logging and the trials' switches are in [`trials/logging-where-the-time-goes.patch`](trials/logging-where-the-time-goes.patch), which applies to 673b733c and is not safe to ship.
