# Less work for an etcd member that is behind

## The problem

On 500 machines, an etcd group collapsed in four of six heavy runs: its followers stayed seconds behind, and up to 13% of pulls and 60% of pushes failed.
One machine shows it too. There, 120 gateways send one group 150 resolves and 80 commits a second. Each member has a quota of processor time, of which that load takes 65%. Both followers then get a quarter of their quota for 10 s.
Without a fault, the group carries 1.67 times that load. After it, `673b733c` stayed down, because of three loops:

1. **Repeats.** A member that was behind was asked again at once, and then from 1 ms on, while lanes widened from 2 batches to 16. Repeats rose from 1–2% of requests to 40–45%. Of them, receipts' polls were 38%, reads sent again 39%, and the reads' shared poll 23%.
   etcd applies its log in one goroutine, which then gets almost no time: 3 to 5 entries a second during the fault.
2. **Dearer requests.** The guard skipped the turn of a member whose status took over 100 ms. Followers synced 0.1–0.9 times a second instead of over twice, and allocated 270–390 kB for a request instead of 110, because etcd 3.4 copies its buffer of unsynced puts for each.
   That buffer keeps its size after a sync, unless the sync had nothing to write.
3. **Probes.** A slow write is followed by probes, which went to the followers first. Each is an entry of the log. During the fault the followers fell over 1,000 entries behind, where they get no turns at all. That probes did this is inferred, and was not counted.

## The first trial

It had a switch for each idea, and was thrown away. Figures are the percentages answered within 2 s, and failed, in the 30 s after the fault. Bold runs had recovered by then.

| What was changed | On time | Failed |
|---|---|---|
| Nothing | 32, 36, 18, 34, 54 | 23, 26, 72, 53, 39 |
| 1. Receipts share the reads' poll | 18, **97**, 34 | 60, 0, 19 |
| 2. One backoff for each member | 35, **100**, **92** | 33, 0, 0 |
| 3. Lanes never widen | **75**, **75**, 20 | 0, 0, 48 |
| 4. No turn is skipped, even far behind, which is not safe | 50, 62, 47 | 1, 1, 15 |
| 5. Wait 4 ms for each missing revision | **97**, **95**, 50 | 0, 0, 27 |
| 6. Lanes rest | 36, **96** | 15, 0 |
| 7. Probe the leader first | 23, 18 | 72, 66 |
| A: 1 to 4 | **97**, **100**, **96** | 0, 0, 0 |
| B: 5, with narrow lanes under lag and turns for slow members | **94**, **97**, **92** | 0, 0, 0 |
| *With 250 resolves and 100 commits, about 80% of the quota:* nothing | 47, 36, 21 | 29, 44, 69 |
| 5 | 29 | 26 |
| A | 42, 49, 60 | 6, 3, 1 |
| B | **88**, **96**, 49 | 0, 0, 20 |
| B with 1, 4 and 7 | **94**, 57, 78 | 0, 5, 0 |

No part was enough by itself, and three runs on a shared machine cannot rank them. B's bad run lost its turns over 1,000 entries behind, and another stayed at 370 kB a request although it synced.

## What we built

A member is *strained* if it is over 8 revisions behind **and** takes over 4 ms to answer (`metadata/src/etcd/progress.rs`). Its pause is 4 ms for each further revision, but at most eight times its further time to answer, and at most a second.
B went by the gap alone. That would also slow a group that merely has slow disks, or thousands of writes a second, whose followers lack many revisions and have time to spare.

| Who | What it does for a strained member |
|---|---|
| A read or a receipt | It waits out the pause before it asks, or until any other caller's answer shows the revision. |
| A lane, if two members are strained | It stays at two batches, and rests for the pause before it closes the next. So calls wait in the nodes, where they merge, and where those whose callers have left are dropped. |
| Probes, likewise | They come later and further apart, and begin with the member that has come furthest. |
| The guard | It keeps a request for a status open from round to round, so a slow member keeps its turn, and a frozen one still holds a round up for only 100 ms. One that is over 1,000 entries behind still gets none. |
| The guard, after a late turn | It asks for two syncs at once. The second waits for etcd's lock ahead of the next write, finds nothing to do, and so frees the buffer. Two in a row rarely do that on a member with a backlog. |

All of this changes only when a request is sent. A batch is closed after its rest and before it is sent, every read and receipt sends its own request, and answers are judged as before. So no model changed.

## Every run

A second counts as recovered if 90% of its requests were answered within 2 s. The machine's 32 cores were shared, at a load of about 45 to 95. New builds had `opt-level=1`, and `673b733c` was a release build.

| Build | Share of the quota | Recovered after | On time, failed, in 30 s | Most entries behind at the fault's end |
|---|---|---|---|---|
| `673b733c` | 65% | never | 35%, 28% | 1,098 |
| | 90% | never | 41%, 53% | 193, and 5,306 later |
| First, in which probes began with a follower | 65% | 1 s | 99%, 0 | 430 |
| | 88% | 5 s, 4 s | 95%, 0; 96%, 0 | 1,758; 491 |
| Final | 65% | 2 s | 98%, 0 | 482 |
| | 88% | 4 s | 96%, 0 | 303 |
| | 90% | **17 s** | 81%, 0 | 37, and 570 later |
| | 65%, with no fault | | 100%, 0 | 0 |

One more run of the final build, at 65%, had every request on time from 20 to 35 s after the fault, and measured nothing else.

**The aim was 5 s, and the run at 90% missed it.** Its members in fact used 94% before the fault, and lost their leader during it. For 10 s afterwards the log grew by 630 to 1,040 entries a second, where 120 are usual.
We did not trace whether those were probes, writes sent again or reads through the log. That is the next thing to count.

## Costs, and what remains

- Calls take longer while a group is strained: each may rest for a second. The loss of a leader is then noticed later, by up to three such pauses.
- Without a fault, a request costs etcd 14 or 15 calls, against 13 in the runs of `673b733c`. Other changes lie between the two, and we did not trace it.
- A member with a backlog gets two requests for a snapshot in each turn.
- During the fault, with a quarter of the quota, only 7–27% of requests are on time, against 5–17% before, and 2–28% fail. The reads' first requests still take the followers' time, and nothing refuses work.
- Nothing was tried on many machines, and the parts were not measured one by one again.

## Wrong guesses

- That reads needed a shared poll. They had one.
- That keeping every sync suffices. It spared failures, but never brought recovery.
- That probes through followers sustain the collapse. They do not, though they seem to deepen the lag while the fault lasts.
