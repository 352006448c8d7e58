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
