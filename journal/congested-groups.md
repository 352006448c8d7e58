# A group with more than it can do

## The problem

[The first remedy](lagging-members.md) went by how far followers are behind. It took 17 s to recover at 90% of a member's processor, and nothing shed load.
The aims were to recover within 5 s in ten runs of ten, and to serve four fifths of the capacity when offered twice that, for etcd and for disks. **All three are missed,** although no group stayed down.

The rig is that page's at half the size: 60 gateways send one group 75 resolves and 40 commits a second, and give up after 10 s. Both followers get a quarter of their quota for 10 s.
A second has recovered if 90% of its requests, and those of all later seconds, took under 2 s. `673b733c` had not recovered after 25 s, at 86%.

With `4378058e`, starved followers answered over 200 requests a second, but applied 1 to 10 entries. The log stood almost still, so the gap stayed small, and so did the pause that went by it. Each fault brought an election.
Afterwards the log grew by 280 to 300 entries a second, of which only about 100 changed anything. We take the rest for probes and reads through the log, and did not count them apart. 8% of a starved member's time went into logging its slow requests.

## What we built

| Part | Rule |
|---|---|
| `congestion.rs` | If two rounds of reads in a row take over 50 ms too long, a node rests between batches. The pause grows by steps to 14 times the excess, at most 2 s, and halves every 0.7 s. Past 75 ms of pause, the allowance is 25 ms. |
| Against false alarms | The way to that member is subtracted, or twice what other groups take. And [a member must have been seen to lag](bugs/longer_way_to_etcd_holds_requests_for_good.md) in the last 5 s. |
| `batcher.rs` | Background work rests twice as long. |
| `door.rs`, [since removed](#why-the-door-was-removed) | After 15 s of rests, only a share of new requests may make their first call: 150 ms over the pause. The others wait until it is short. They are not refused, because old clients would not try again. |
| `pairs.rs` | A strained group's reads wait for late members, stay out of the log, and make no audits. |
| `leader.rs` | While a write is slow, the node asks for the members' status. It probes only if the leader is silent, or anyone shows a later term. |
| The guard | etcd logs a request after 2 s, and not 100 ms. |

They change only when a request is sent, and answers are judged as before. So no model changed.

## Recovery

New builds had `opt-level=1`. The machine's load moved between 20 and 140, and the cost of a request with it, so the shares are as measured just before each fault.

| Build | Share of the quota | Recovered after, s | Elections |
|---|---|---|---|
| `4378058e` | 85–89% | 5, 2 | 3 in two faults |
| Rests without fading | 88–90% | 5, 2 | none |
| With fading, and the door after 3 s | 85–88% | 1, 1 | none |
| `c7f8a276`: also the halved allowance | 88–97% | 6, 6, 5, 5, 7, 9, 10, 6, 9, 9 | at least 6 in ten |
| **`50cf8786`: lag needed, the door after 15 s** | **92–100%** | **5, 4, 4, 4, 7, 5, 3, 5, 8, 7** | 1 in ten |

Each row's faults followed each other in one cluster. In the last, 2 to 11% of a fault's requests were given up. In the one before, the requests that the door had held came back as a second overload.
`4378058e` was not run at over 90%, so these rows do not show that recovery is quicker than it was.

## Twice the capacity

With 0.4 cores each, the group carries about 345 requests a second, 120 of them commits, and somewhat more on a quiet machine. It was offered 690. These are single runs, of 20 to 30 s.

| Rules | Served a second | Commits | Within 2 s |
|---|---|---|---|
| Factor 8, allowance 100 ms, no fading; a door in each lane, newest first | 397; 420 without the logging | 9; 10 | 12; 25 |
| The same with fading, and 50 ms | 392 | 110 | 138 |
| A door by shares, after 3 s | 412 | 103 | 146 |
| Factor 16, 30 ms | 359 | 137 | 226 |
| Factor 14, 50 ms (`b18346f5`) | 350 | 49 | 76 |
| That, and the pause at least three times that for the gap | 351 | 133 | 179 |
| That, and always asking the furthest member | 457 | 93 | 126 |
| That, and the halved allowance (about `c7f8a276`) | 380 | 141 | 204 |
| Both the gap and the halving, and slower fading | 380 | 147 | 249 |
| **`50cf8786`**, on a quiet machine; the next 24 s | **537; 480** | **99; 62** | 195; 80 |

So more than the capacity is served, but mostly resolves: **commits fall to half.** The rules that keep a sound group from being held back have cost most of the shedding.
Probably the 15 s seldom pass without one calm round, which starts them again; we did not count held requests. In those runs the leader also had time to spare, since the two lagging followers made the pair.
The last rules but one held back 11% at the capacity itself. `trials/switches-for-congestion.patch` has those switches, for `b18346f5`. The cost of background work's rests was not measured.

## Disks

Four disks that move 5 MB/s served files of 2 MB through four gateways, to clients who give up after 10 s in all. These are single runs, and the second half of each.

| Offered twice the capacity | Capacity, a second | Served |
|---|---|---|
| Pulls | 10 | **0.2** |
| Uploads | 3.3 | **0** |
| Uploads, with `trials/disk-writes-by-lot.patch`, for `50cf8786` | 3.3 | 1.7 |

A disk's queue goes by arrival, so by our reading every call gets its turn just as its client leaves. [Clients who wait](bugs/queued_writes_collapse_own_disks.md) get the whole capacity.
Newest first would not do, since a write needs the same choice from three disks. The trial orders a standing queue by a lot from the object's name. It is not in the product: no test has run on it, and it does nothing for reads, or for the queue for memory.

## Why the door was removed

Sixteen writers kept a group busy, while another gateway's link to it added 0 to 150 ms each way at random. Such a link makes members seem to lag, so the guard against false alarms did not hold.

| Build, one run each | That gateway's median read | Slowest | Over 10 s, of 100 |
|---|---|---|---|
| `4378058e` | 0.3 s | under 1 s | 0 |
| With the door | 2.5 s | 22 s or more | 13 |
| Without it | 0.8 s | 3.3 s | 0 |

It was the second time that the door had held honest requests, and under a real overload it had stopped helping. So it is now [a trial](trials/door-for-congested-groups.patch), which applies to the commit that removed it.
The figures above, and those of 500 machines, were taken with it. We did not repeat them. The rests remain, and [have since got a sounder proof of lag](bugs/uneven_link_slows_a_busy_groups_reads.md).

## Wrong guesses

- That a pause may end when the queue does. All nodes then fill it again at once.
- That holding requests shortens the recovery from a short fault. Batches work a backlog off more cheaply during it.
- That a delay alone shows congestion.
