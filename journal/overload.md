# Past saturation

**The target:** offered twice its capacity, a store still delivers 0.8 of its peak on time, and loses nothing at or below the peak.

## The problem

Downloads that share a full link all slow down together. With links of 200 MB/s, four gateways that were offered 5 Gb/s delivered
4.5, and only 0.3 to 0.9 of that on time. Old clients do not retry, so the usual answer of a 503 is closed to us.

## The design

An overloaded gateway admits as many downloads as it can serve well above the pace, and holds the others. The code is in
[`crates/admission`](../crates/admission/src/lib.rs).

| Question | Choice | Why |
|---|---|---|
| Refuse or hold? | Hold, with a few bytes every four seconds. | A refusal fails an old client, and so do ten seconds of silence. |
| Who gets a free place? | The account that has fewest, and its newest download. | The oldest is late already. |
| What is the capacity? | The highest recent rate, as in BBR. | A link, the processors or the object store may be scarce, and an operator knows none of them exactly. |
| A pull by chunks is many fetches. | It is admitted or held once, and its URLs say which. | One held fetch makes the whole pull late, and wastes the others. |
| What do held downloads get? | The rest of 0.8 of the capacity, and at least 0.08. | What they have put into sockets' buffers delays the next admitted one. |

## When to begin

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

**The second rule** ([`onset.rs`](../crates/admission/src/onset.rs)) waits for proof: for two seconds most bytes went to late downloads,
their number is still growing, the same downloads have become slower, and the gateway is sending as much as it lately could. Comparing only the
typical speed was not enough: in the model, a changing mixture of clients at 2, 10 and 40 MB/s passed for an overload.

The price is that the first seconds of every overload are lost. In the model of one link (`crates/admission/tests`), offered twice its
capacity, 0.64, 0.74 and 0.86 of links of 130, 200 and 1,000 MB/s are on time after those seconds. Without holding it is under 0.1.

## Measured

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
and with gradual enrolment only in the second. With holding, four pulls took over 10 s, and without it none. So holding is **off by default** (`38a9b35`).
