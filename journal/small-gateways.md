# Four small gateways in an overload

## The problem

Offered four times their capacity, four nodes on two cores [kept 0.46 and 0.54 of it on time](overload.md#measured), where the target is 0.7. The share seemed to fall after 8 s, which is when
held downloads get their first bytes. Five seconds after the overload, 92 to 99.6% of pulls were on time.

Unless they say otherwise, the figures here are from `tessera-lab measure overload --nodes 4 --times 4`, with the shipping build.

## What the trace showed

**The guess about first reads was wrong.** We read the nodes' counters every 3 s, in three runs of `bb81bbad` on an idle virtual machine. Fetches, metadata calls and processor time have no step at 8 s.

| Seconds that the machine waited for its host's processors | Capacity, Gb/s | Sent, of the capacity | On time | Before; after the eighth second | Pulls on time afterwards |
|---|---|---|---|---|---|
| 2 | 17.1 | 0.87 | 0.74 | 0.69; 0.77 | 98.6% |
| 20 | 17.1 | 0.72 | 0.54 | 0.53; 0.54 | 98.9% |
| 44 | 13.5 | 1.03 | 0.85 | 0.80; 0.88 | 97.6% |

- **The cores are full throughout, and their speed varies.** The same two cores sent between 1.3 and 2.0 GB/s within one run. The capacity is measured once, for 6 s, so a slow moment then raises the result, and one later lowers it.
  That accounts for most of the spread. It probably made the earlier fall too, which we saw again only on a machine that its host starved.
- **A fifth of the processors go to requests.** By `perf`, reading, decoding and sending bytes are 62% of the nodes' time in the overload, and 78% while the backlog drains. Some 600 pulls a second must each be accepted, resolved and steered,
  held or not. The embedded metadata takes 4 of those 16 points, and no other part over 1.
- **A twentieth goes to held downloads,** by design. **The onset** costs about 1 s of the 20.

So about 0.87 of the capacity is sent, and at most 0.78 can be on time. Each node has three slots, and one pull more than that is a third less speed for the others, which costs the rest.

The trace and the code also showed three faults.

| Fault | Change |
|---|---|
| Steering counted a held fetch as half a download, and then subtracted a whole one. With hundreds held, every gateway reported no downloads. Held ones also made each popular file a crowd. | A download counts for steering only once it begins. |
| After the overload, one large pull made the last half second look full. The slots fell from 11 to 3, and the next pull went behind the whole backlog. | Demand is averaged over 2 s. A lull opens 1.5 times the slots, not 2. |
| A held download did not renew its URL as its bytes moved. | It is read like any other. |

## What each change gains

These are on twelve reserved cores of a busy machine, two runs side by side, and all runs are listed. [The patch](trials/overload-variables.patch) makes each choice a variable. It is against the first change, before that was rebased.

| | On time, of the capacity | Pulls on time afterwards, % |
|---|---|---|
| Steering corrected | 0.70, 0.76 | 97.0, 98.3 |
| **And demand over 2 s** | 0.90, 0.71, 0.80, 0.81 | 99.6, 96.4, 100, 100 |
| Over 3 s, with twice the slots in a lull | 0.76 | 100 |
| Over 2 s, and steering avoids a gateway that has no slot | 0.68 | 99.7 |
| Over 2 s, and fetches of held pulls are not steered | 0.87, 0.89; 0.79 with short ones unsteered too | 97.2, 99.7; 100 |
| Over 2 s, and aiming at 0.8 of clients' speed, not 0.65 | 0.82 | 98.8 |
| Forty minutes later, with new files, each beside the other: `bb81bbad` | 0.67, 0.65, 0.66 | 98.6, 97.4, 98.8 |
| and both changes | 0.67, 0.75, 0.64 | **87.7**, 99.3, 98.7 |

**No gain in the share on time stands out from the drift,** and the gain afterwards showed in the first series only. We keep both changes because each corrects a fault that we saw.
Not steering held fetches may gain a little here, but on separate machines the whole backlog would miss its caches, so we left it out.

Most pulls that are still late afterwards are late by under a half. They were not held: the backlog keeps both cores full for another minute, and a short pull has 0.1 s to spare.
With a full bucket (`--store-gets 300`, at twice the capacity) it is worse, presumably since the backlog's read-ahead keeps the bucket's queue long: 61, 96 and 98%, against 77, 98 and 100% with demand over half a second.

On an idle machine whose host withheld 66 to 800 processor seconds in each run, the capacity was only 10 to 13 Gb/s. Both changes had **0.64, 0.47 and 0.33** on time, and 94 to 97% afterwards.
The first change alone had 0.46 and 0.52, and 69 and 95%.

## The result

[The table of figures](earlier-figures.md#failures-and-overload) has three runs of each case with both changes, on an idle machine. The four cases ran at once, on eight cores each.
The build had the patch, so a modest account still had twice the slots, and each run was ended 14 s after its overload. Those runs therefore do not show that every held pull finishes. All did in the five whole runs above.
The host withheld 40, 15 and 2 processor seconds, and every case was worst in the first run and best in the last.

With reserved cores on the busy machine, the same build had:

| | On time, of the capacity | Pulls on time afterwards, % |
|---|---|---|
| One node, twice | 0.97, 0.89, 0.87 | 100, 99.4, 100 |
| Four times | **0.48**, 0.91, 1.11 | **35**, 100, 98.8 |
| Four nodes, twice | 0.83, 0.76, 0.74 | 98.7, 99.3, 99.7 |

**One of those collapsed.** From its fourteenth second nothing was on time, although it went on sending, and even pulls under 1 MB took 0.8 s. We have no trace of it. Either the machine stalled it,
or a dip of the rate passed for slow clients and opened far too many slots.

## The model's tests depend on their seed

`crates/admission/tests` has one seed. These are the mean and the worst of 30 others, at twice the capacity of a link of 130 MB/s.

| Bytes of short downloads on time; the test asks 0.9 | Mean | Worst | Runs at 0.4 of a link of 200 MB/s that hold nothing |
|---|---|---|---|
| From the first second | **0.87** | 0.64 | 77% |
| From the fifteenth | 0.998 | 0.95 | |
| From the first, if an overload needs 10 downloads and not 12 | 0.91 | 0.64 | 60% |
| 8 | 0.92 | 0.64 | 30% |
| 6 | 0.93 | 0.64 | 27% |
| With more slots for short downloads | 0.87 | 0.64 | 77% |

**Nearly all of the loss comes from the onset.** A download of 4 MB is late once five share this link, and five also meet by chance far below its capacity. Nothing tells the two apart until the line has grown for seconds.
So no threshold meets 0.9 on every seed. Only slowing downloads that have begun could, and that [lost on real nodes](overload.md#what-did-not-help).

Other checks of that file also fail on other seeds, so they guard against changes and are no promise. Of eleven seeds, before these changes:

| Check | Fails on | What happens |
|---|---|---|
| A modest account beside a flood is 0.9 on time | 9 | The mean of 30 was 0.83. With four times the slots, where it had twice, it is **0.89**, and more gain nothing. We took that. |
| Below saturation nothing is held, and all is on time | 9 | Bursts are held. That costs nothing: at 0.8 of the capacity 0.959 is on time, against 0.956 if none is held. |
| Two greedy accounts get about as much | 3 | The smaller gets 0.59 of the larger's, where 0.6 is asked. |
| A store 30 ms away keeps the link full | 2 | 120 s of work take 218 and 232 s. |
| Half of the slowest link's capacity is on time | 2 | 0.37 and 0.49 are. |
| Slow clients are not held; nor are those of a distant store; a hidden overload is noticed in 5 s; 0.7 of a full store is on time | 1 each | |

## What could not be removed

We turned off each rule in turn, over eight seeds. Without "downloads have slowed", "more downloads get no more", the clients' earlier speed, or the condition on a fall of the capacity, more tests fail.
Without "the store gives no more" none does, but a real full bucket then had 0.60 to 0.97 on time, against 0.76 to 1.02. No test needs the rule for stuck downloads either. We kept it, since
long downloads by slow clients could otherwise keep new ones waiting until they end. The crate went from 918 lines to 903.
