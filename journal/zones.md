# Steering within a zone

## The problem

On 106 machines, a tenth of nginx's long pulls used over 85% of their allowance, though its machines were nearly idle. The slightest further wait made ours late.
We had put that down to crowded hosts. Then we laid out the best speed of each gateway to each client, and saw blocks: **150 to 250 MB/s for some pairs, and 65 to 80 for all others.** The allowance is 62.5.

The least round trip shows the same blocks: 0.7 ms within one, and 1.15 between two. The machines were in four zones, with 59, 27, 12 and 7 of them. Steering sent more than half of all downloads to another zone.

## Options

| Option | |
|---|---|
| Each gateway remembers its speed to each client's address, and tells it in its answer to a probe | It needs no setting. But the benchmark's users share some tens of addresses and real ones do not, so it would gain more here than anywhere else. |
| A front compares its round trips to the client and to each gateway | The difference is 0.4 ms, under 3 ms of noise. And two machines that are both far from the front need not be near each other. |
| A zone's name in each node's heartbeat | A new stored format. |
| **Each gateway is told the networks of its own zone** | Chosen. A cloud's zones have subnets of their own, and its load balancers can keep a client in its zone. |

Only the last was built. A file has its homes in each zone. One gateway of another zone is always probed too, so that a zone whose gateways are down or overloaded gets help.

## Its one trial showed no gain

It ran on [another set of 264 machines](264-machines-again.md), whose zones we inferred from round trips: 162, 60 and 42 machines. The two smaller were hardly distinct, with 1.1 or 1.2 ms within them and 1.2 to 1.4 to the others.
These are pulls alone at 30 Gb/s, one run each, with the balancer and the gateways either both heeding zones or both ignoring them.

| | On time, whole files / Xet | Late pulls that lost most in sending | In the object store | Fetched for each byte served |
|---|---|---|---|---|
| With zones | 95.1 / 94.5 | 95 | 83 | 0.57 |
| Without | 96.0 / 95.4 | 108 | 43 | 0.53 |

On those crowded hosts the object store was the limit, and three zones that each cache for themselves ask more of it. The trial that could show a gain, on the 106 machines above, was not run: the build was not ready before they were given back.
The setting stays, and is off, for operators who know their zones and whose links between them are slow or paid for.
