# Which legacy hub a node has

## The problem

`--legacy` was a setting of each node, and the store knew nothing of it. A node that lacked it was ready, and answered 404 for
every legacy repository that had no record yet. A push through it then made a new, switched repository, which hid the real
one on every node. Our scenarios start all their nodes from one set of options, so none had ever differed.

Health had the opposite gap: it looked only at our own two engines, and said "Healthy" while the hub was frozen and every
read hung.

## The store records its hub

The first node with `--legacy` writes a record. Every node compares its setting with that record when it starts and then
every second (`migration/src/attachment.rs`). One that disagrees is not ready, answers clients with a 503, and runs no
migration job. A node without a hub also reads the record before it creates a repository, because it may have been frozen
for longer than a second. An ordinary read pays nothing.

We weighed making such a node exit. But in a store with one node, the operator needs that node's admin address to put the
record right, so it stays up.

| How to recognise the hub | Why or why not |
|---|---|
| By its address alone | Every change of address would need a command, and nodes could not reach one hub by different routes. |
| By an id that we write to it | Tessera changes nothing on the hub that a user has not asked for. |
| By a known address, or else by a repository that we have from it, with the same id | Chosen. A copy of the hub passes too, which the guide says. |

## Letting go

A migration still ends with a restart without `--legacy`, once `verify` has passed. The first node that does this marks the
hub as detached for good. Otherwise a later `verify` that failed, perhaps because the hub had been turned off, would take every
such node out of the load balancer at once.

Our wrong guess concerned a `verify` that passes with no evidence about the token ([more](verifying.md)). We first left the store
unverified in that case, because the same flag made `status` say that the hub can be turned off. But that flag also tells
gateways to stop asking the hub about unknown names, and the simulation found a schedule in which a request failed once the hub
was off. The two meanings now have a field each.

## Health

`/health/cluster`, `status` and the dashboard ask the hub whose token ours is, and whether it still has any of four
repositories that we have from it. They also report a repository that is set aside with no explanation. Readiness ignores all
this: every gateway would fail it together, and switched repositories do not need the hub. For metrics, each node asks the
first question when it is scraped, and only one node asks the others.
