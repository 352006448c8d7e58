# Past saturation

**The target:** offered twice or four times its capacity, a store delivers 70% of that capacity on time, and all is on time again 5 s after.
Below its capacity it loses nothing. Nobody tells it the capacity, or what is scarce.

## The problem

Downloads that share a full link all slow down together. With links of 200 MB/s, four gateways that were offered 5 Gb/s delivered
4.5, and only 0.3 to 0.9 of that on time. Old clients do not retry, so the usual answer of a 503 is closed to us.

## The design

A download either begins at once and is never slowed, or waits before its first byte. [The manual](../docs/operate/proxies.md) has the rules, and
[`crates/admission`](../crates/admission/src/lib.rs) the code. The hard part is not the queue. It is telling a full gateway from slow clients.

| Question | Choice | Why |
|---|---|---|
| How many places? | The last second's rate over an aim: 1.3 times the pace, or with a long line up to 2.6, if clients have been that fast. | It needs no estimate of the capacity: while downloads are faster than that, places grow. |
| Who gets a free one? | A new download. | One that has waited is late already. |
| When does a held one begin? | While fewer than half of the places are filled, and for 5% of all bytes. | That keeps the gateway busy, and leaves room for a burst. |
| What counts as a download? | One connection, and less if it is far slower than the typical byte. | Two thousand slow clients, or a frozen disk, must fill no places. |
| A pull by chunks is many fetches. | It is admitted or held once, and its URLs say which. | One held fetch makes the whole pull late. |
| What if clients are slower than the aim? | If the rate falls to 0.6, their speed becomes the aim. Once the rate has stopped recovering, that rises by 15% a second. | Otherwise the places shrink to one. |
| Is a relayed file held? | No, nor counted. | A full link to the legacy hub would pass for an overload, and that hub would not wait. |

## Measured

`tessera-lab measure overload` takes the most that twelve busy clients get as the capacity, which is more than can be on time, and offers a multiple of it for 20 s.
These are single runs of the shipping build on an idle machine of 32 cores, up to four at once on eight cores each. *Before* is `728f607a`, and *after* has the first three changes below.
*Last* has all five. Its machine was less steady, with 60 to 70 s of waits for the host's processors in each round where the others had under 9, so it is not strictly comparable.

| What is full | Capacity, Gb/s | On time at twice | At four times | Pulls on time 5 s after each |
|---|---|---|---|---|
| One node's two cores: before | 24.5 | | **0.51** (over 12 s) | 0.998 |
| after | 25.8 | 0.87 | 0.77 | 0.998; **0.988** |
| last | 20.5 | 0.97 | 0.85, 0.72 | 0.991; 0.997, 1.000 |
| Four nodes' two cores: before | 16-19 | **0.59** (over 15 s) | **0.36** | **0.985; 0.933** |
| after | 19 | 0.71 | **0.62, 0.66** | **0.977; 0.966, 0.989** |
| last | 14-17 | 0.78 | **0.46, 0.54** | **0.986; 0.923**, 0.996 |
| A link of 4 Gb/s: after | 4.0 | | 0.80 | 1.000 |
| A bucket of 300 GETs a second: after | 4.5 | | **0.65** | **0.74** |
| last | 6.5 | 0.95 | 0.97 | **0.88**; 0.991 |

No pull failed.

**Below the capacity,** at 0.8 of it, one node held nothing in two runs, with 99.6 and 99.9% of pulls on time. Four nodes held 23 downloads and had 97.9% on time, against 94.4% with `download_pace = 0`.
In the model, over five seeds, a load of 0.8 holds nothing (177 downloads before), and at 0.9 holding takes the bytes on time from 0.82 to 0.87.
A gateway that holds nothing only takes a lock twice for each download, and counts its bytes. So we still take [the two to seven points on separate machines](separate-machines.md), where nothing was held, for chance. That was not run again.

### What was wrong on real nodes

We had guessed that four nodes disturb each other's estimates. A trace of each tick showed other causes.

| Found | Change | Gain by itself, at four times the capacity |
|---|---|---|
| Eight downloads ran at 50 MB/s each, where three bring the same rate. Short and held ones came on top of the places, and cold files are slower than the mean. | With a long line, aim at 0.65 of what clients got before the overload. | After the onset, one node went from 0.50 to 0.74-0.84. An aim of 2 times the pace gave 0.55, and one of 4 gave 0.88, but only 0.60 on four nodes. |
| That same excess passed for downloads that never end, and tripled the places. | Only downloads at half the pace that wait for their clients count as stuck. | Not measured alone. |
| The overload was noticed after 0.5 to 1 s, with 70 downloads running, and the next 3 to 4 s were lost. The rate was still rising, and the averages lag. | A late tick, while late downloads grow for three ticks in a row, is proof enough. | The seconds lost went from 3 or 4 to 1 or 2. |
| After 8 s, when held downloads get their first bytes, the share fell by a fifth to a half. Each still counted as a reading stream, so new ones began with next to no read-ahead. | A read stops counting with its last batch, and every held download gets a short first read. | With the next change, the full bucket went from 0.65 to 0.97. **Four nodes did worse,** and still fall after 8 to 12 s. We have not told the machine's part in that from the changes'. |
| **With a distant store, an overload could leave the gateway nearly idle.** Each try at fewer places began before the rate had recovered from the last, until one download ran at a time. | Wait until the rate has not risen for 8 s. | In the model, 120 s of work at 150 ms for each GET took 2,245 s, and takes 133. Of 13 distances from 5 to 800 ms, 12 take under 147 s, and 25 ms takes 200. |

### The misses

- **Four nodes on two cores** have half a core each, and so three or four places. A backlog of 85 s of their capacity takes them 92 to 94, since each held pull has cost its resolve, its connection and its first bytes.
  A twentieth of the rest goes to held downloads by design, and the onset takes about a tenth of 20 s. That leaves at most 0.78, before any admitted pull is late.
  We blamed the fall after 8 s on the first reads of some 300 held downloads a second. [A trace](small-gateways.md) showed that to be wrong.
- **Afterwards,** the backlog keeps the cores full for another minute, and a pull of a few megabytes has only 0.1 s to spare. So one to three in a hundred are late.
- **A full bucket** is noticed only by averages, which costs 4 s.

### What did not help

- **Slowing downloads that had waited,** while new ones keep the gateway busy ([the patch](trials/overload-giving-way.patch), against `728f607a`). It gave 0.53 against 0.76 on one node, and 0.59 against 0.67 and 0.54 against 0.48 on four.
  Pulls afterwards went from 0.987-0.997 to 1.000 at four times, but from 0.992 to 0.986 at twice.
- **Letting long downloads that are ahead pause for short ones,** in the same patch. It took the model's short downloads from 0.84 to 0.88 on time, and gained nothing once a lull doubled the places, where it had tripled them.
- **The mean speed of earlier downloads** as the aim. Most bytes are sent while the gateway is busy, so it was never above the old aim. The best recent speed is used.
- **At most doubling the places** when clients seem slow. With a store 400 ms away the capacity fell faster than that.

## The first measurements

These are of 15 s each, without LTO, before the first two changes in the list below.

| What is full | Capacity, Gb/s | On time at twice: never holding | Holding | At four times | Pulls on time 5 s after each |
|---|---|---|---|---|---|
| One node's two cores | 14.5 | 0.17 | 0.82 | **0.57** | 0.996, **0.95**; 0.60 without |
| Four nodes' two cores | 7.4 | 0.20 | **0.35** | **0.36** | **0.29, 0.45**; 0.20 without |
| A link of 4 Gb/s | 4.0 | 0.05 | **0.03**, never noticed | 0.72 | **0, 0.98**; 0 without |
| A bucket of 300 GETs a second | 4.4 | 0.69 | 0.98 | 1.37, never noticed | **0.82, 0.12**; 0.14 without |

On a busy machine the link had 0.93 and the node 0.83 at twice, and all was on time afterwards. Where nothing was held, the full link also reset about 25 connections.
The main job at 24 Gb/s had no download held in two runs; 99.9% and 99.2% of its pulls were on time.

- **Twice an overload was never noticed.** The evidence that downloads have slowed lasts about a second. After that they are slow from their start, as they also are
  while TCP finds its window. So a worse state now suffices by itself: 24 downloads, 2.7 times as many as before, at half the pace with no more bytes.
- **A fall of the rate passed for slow clients** on nodes that compete for cores. Now the load must have fallen with it.
- **A held download was not free.** It counted among the streams that share the room for reading ahead, and its first 256 bytes made it read 4 MiB. With the bucket full, that left 0.23 on time and not 0.98.
  Those bytes now come from a read of 32 KiB, except by S3.

## What was tried

These figures are from the model of one link in `crates/admission/tests`, as the share of the capacity that is on time at twice and four times the load, over 20 s.
Without holding it is 0.04 or less. [The patch](trials/overload-rivals.patch) makes each choice a variable.

| Link and clients, MB/s | 130, 200 | 200, 200 | 1,000, 200 | 1,000, 125 | 3,000, 1,000 |
|---|---|---|---|---|---|
| The design | 0.53, 0.62 | 0.62, 0.68 | 0.84, 0.78 | 0.79, 0.79 | 0.83, 0.81 |

**A gateway with room for only two or three downloads misses the target.** One held download that begins in a lull makes the next two late.
Only slowing it would help, and we chose to finish what has begun.

**When to begin** took five rules.

1. *The load has grown 1.8 times, the rate has not, and the typical byte is late.* A mixture of clients at 2, 10 and 40 MB/s had 146 downloads held,
   and beside 2,000 slow clients a quarter of the fast ones' bytes were late. When a fast download ends, the typical speed drops just as in an overload.
2. *And the same downloads are slower than in their first quarter of a second.* That ended both errors, and made the flat rate needless. Without that condition
   four times the load is noticed in 0.5 s and not 1 s, which took 0.74 to 0.81 and 0.67 to 0.79. Each second before the onset costs four to drain.
3. *And two in five of them, by count.* On a real node the ratio of the sums swung between 0.3 and 4 at two fifths of the capacity, since a few downloads carry most bytes.
4. On a real node whose bucket answered 300 GETs a second, none of these ever held: 0.22 on time, and 0.20 of pulls afterwards. Cached files stayed fast, and
   the others were slow from their first byte, so none had *become* slower. *Or most wait for the store* noticed it after 9 s in the model, and gave 0.40 to 0.53.
5. *Or those that wait for the store, and still move, have grown 1.8 times and get no more together.* That gave 0.56. Counting no download as faster than four times
   the pace gave 0.76: a cached file's speed had bought places for uncached ones.

**Too few places** were first noticed by a fall of the rate to 0.75 within half a second. A real node's rate varies by a third with its cache's luck, so that
fired again and again, and 0.09 was on time. Without the rule the same node had 0.68. But with no rule, a backlog of clients at 125 MB/s took 220 s and not 100.
We also tried to confirm each guess by whether more places had paid; noise confirmed false ones. What remains is slower, deeper, and simply forgets.
It costs clients at 20 MB/s up to a quarter of the link while an overload lasts.

**Smaller things,** each by itself:

- Letting an admitted pull's fetches begin at once, and not at the next free place, took a modest account beside a flood from 0.68 on time to 0.25.
- Giving an account twice the places if others have sixteen times its backlog took it from 0.70 to over 0.9.
- Tripling the places while new downloads use under 0.7 of the capacity took the pulls on time after an overload from 0.91-0.98 to 0.99.
- Counting held downloads that have begun against new ones lost 0.05 to 0.1. Beginning held ones only after a long lull gained as much, but lost 0.03 afterwards.

## The first design, which slowed running downloads

An overloaded gateway admitted as many downloads as it could serve well above the pace, and throttled the others, begun or not. It was 1,180 lines.

| Question | Choice | Why |
|---|---|---|
| Refuse or hold? | Hold, with a few bytes every four seconds. | A refusal fails an old client, and so do ten seconds of silence. |
| Who gets a free place? | The account that has fewest, and its newest download. | The oldest is late already. |
| What is the capacity? | The highest recent rate, as in BBR. | A link, the processors or the object store may be scarce, and an operator knows none of them exactly. |
| A pull by chunks is many fetches. | It is admitted or held once, and its URLs say which. | One held fetch makes the whole pull late, and wastes the others. |
| What do held downloads get? | The rest of 0.8 of the capacity, and at least 0.08. | What they have put into sockets' buffers delays the next admitted one. |

### When to begin

**The first rule** (commit dbd5535) began to hold once most bytes had gone too slowly for 400 ms, as CoDel would. It could not tell slow clients
from a full link, so it held downloads on trial, and gave up if that did not help. We measured it with `tessera-lab bench`.

| Gb/s on time | Offered | Never holding | The first rule |
|---|---|---|---|
| Four gateways with links of 200 MB/s, in namespaces: pulls alone | 2.5 | 1.87 | 2.02 |
| | 5 | 0.93 | 2.22 |
| The same, the main job | 5 | 0.34 | 0.90 |
| One embedded node on two cores, two seeds | 6 | 6.06, 6.02 | 6.06, 6.02 |
| | 9 | 8.99, 8.91 | 8.92, 9.02 |
| | 18 | 11.1, 9.8 | **8.6, 7.7** |

We had guessed that late downloads show that a gateway is full. But the node on two cores, whose peak is between 6 and 9 Gb/s, still completed
all of 18. Its pulls were late in bursts, and holding some made a backlog where there had been none.

**The second rule** waited for proof: for two seconds most bytes went to late downloads,
their number is still growing, the same downloads have become slower, and the gateway is sending as much as it lately could. Comparing only the
typical speed was not enough: in the model, a changing mixture of clients at 2, 10 and 40 MB/s passed for an overload.

The price is that the first seconds of every overload are lost. In the model of one link (`crates/admission/tests`), offered twice its
capacity, 0.64, 0.74 and 0.86 of links of 130, 200 and 1,000 MB/s are on time after those seconds. Without holding it is under 0.1.

### Measured

Each figure is one run of the main job with the second rule, at commit f542d69. **None shows a gain.**

| Gb/s on time, of those completed | Offered | Never holding | The second rule |
|---|---|---|---|
| Four gateways with links of 200 MB/s, in namespaces, 25 s | 2 | not run | 1.61 of 2.03; nothing was held |
| | 4 | 0.90 of 3.82 | 0.95 of 3.85 |
| One embedded node on two cores, 15 s | 18 | 7.2 of 17.9 | 7.7 of 17.8 |
| | 28 | 0.87 of 22.2 | **0.40** of 20.3 |

- At 4 Gb/s the links carry nearly all that is offered, so the backlog hardly grows, and the logs show only three beginnings of an
  overload. Between the peak and the links' capacity, the second rule therefore does little. We did not run it at 5 Gb/s, where the first gained.
- At 18 Gb/s, which is over twice that node's peak, about the peak's worth is on time with or without holding.
- At 28 Gb/s holding did not help, and we have not found out why. Requests may be late before their downloads begin, since resolves
  wait for the same processors. Admitting at the resolve is the next thing to try.

On the reference cluster at 16 Gb/s, where the object store is the limit, 13.3 Gb/s were on time with holding and 13.9 without, in one run each
and with gradual enrolment only in the second. With holding, four pulls took over 10 s, and without it none. So holding was **off by default** (`38a9b35`).
Ten nodes on two cores, which could serve 9 Gb/s, had nothing on time at 18 Gb/s, with it or without.

## Tests that were loosened, and restored

Three checks had been made weaker than those of the design that this replaced. All are as strict again.

- **A link of 1,000 MB/s holds nothing at a load of 0.8.** It had held 54 downloads. The typical pull must now get under 0.8 of the pace, where 1.5 had been enough.
- **Short downloads on the slowest link are 0.9 on time.** They had been 0.79. They now have more places, and a lull opens fewer for long ones. That check rests on few pulls, and its seed is a kind one:
  judged from the first second, the mean of 30 other seeds is 0.87 at 130 MB/s (0.85 before), 0.93 at 200 and 0.97 at 1,000.
- **Held downloads finish while the overload lasts.** The scenario had ended the overload first.

## An overloaded node's memory

The test that offers a small node 576 MiB at once had peaks of 464 to 547 MiB. A guessed read gave back its share of `read_memory` when its GET ended, but kept its bytes until the pack's table had come and they were decoded.
It now keeps that share until they are freed. If none is free it is not made, since the guesses of one read could otherwise wait for each other.

Six runs since had 335 to 364 MiB. They were on a busier machine, and we have no runs of the old code beside them, so the gain is not all proved to be this change's.
At one peak, 53 MiB were the program, 32 the arena, and 269 the heap, which has the buffers of 96 connections.

| Not taken | Peak, MiB | Why |
|---|---|---|
| The allocator keeps freed pages for 1 s, and not 10 | 320, 335 | It gains little. |
| For 0.1 s; not at all | 289, 297; 258 | Buffers would be faulted and cleared again and again. |
| Four serving threads, and not 32 | 289 | Only to see. |

**The 650 MiB of a first pull** have another cause, by the code's limits: a [reading](one-reading.md) keeps up to 320 MiB for ten seconds, so that later pulls and ranges need not ask the legacy hub again,
and its import has up to three packs of 64 MiB and 64 MiB in its queue. Neither grows with the file. We did not trade the single read for that memory.

## What it does not control

- An overload of downloads under 1 MiB, or of any other request, is not controlled.
- While most of a gateway's downloads are held back by their own clients, it does not notice an overload among the rest.
- If clients or a distant store keep each download under about 170 MB/s, an overloaded gateway sends about a tenth less than it could, and in the worst simulated run about half, because it keeps testing whether fewer concurrent downloads would do.
- A gateway that has room for only two or three downloads at the pace keeps a third to two thirds of its capacity on time, and recovers only once its backlog has gone.
- While a backlog drains, the gateway stays full, and short pulls can be late: usually a few in a hundred, sometimes one in eight, and in one unexplained run two in three. If the object store is what is full, up to two in five can.
- A burst well below the capacity can hold some downloads for a moment.
- A held download by S3 reads ahead once it has been sent its first few bytes.
- While the object store is the bottleneck, a cached file waits like any other.
