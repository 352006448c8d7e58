# The cache, and how gateways share it

## The problem

The main job gives all caches together a quarter of the estate. On six gateways with private caches
that bought almost nothing: the object store was asked for 0.57 to 0.67 bytes for each byte served,
and with no cache at all compression alone makes it 0.67. Each node held the same few popular files,
and none had room for more. A GET from Ceph costs about 3 ms of processor and 3.3 ms more for each
MiB, over all its daemons, so this was also a large part of the cluster's work.

## Who holds what

Both ways of making caches add up were built. Commit `ae27019` has them side by side, behind
`--affinity`.

- **Redirect.** The resolve sends the client to the gateway that keeps the repository, by rendezvous
  hashing, and passes over one that has lately had 1.25 times its share. Bytes make one hop. All of
  the cache holds decoded chunks.
- **Fetch from a peer.** The client stays where it is. Each *object* has a keeper, which caches its
  compressed blocks, and the others ask it before the store. Cold bytes make two hops. Every node also
  holds the most popular chunks for itself.

The main job at 4 Gb/s, on 16 separate machines with throttled disks. Three runs each, taken in turn,
with new data for every run.

| | Private caches | Redirect | Fetch from a peer |
|---|---|---|---|
| Late pulls, of all three runs | 81 of 1,347 | 45 of 1,449 | 48 of 1,516 |
| On time, the worse protocol | 85.9, 97.2, 94.9% | 95.9, 96.5, 95.5% | 95.1, 95.8, 95.7% |
| Fetched from Ceph for each byte served | 0.67, 0.57, 0.58 | 0.45, 0.53, 0.52 | **0.29, 0.24, 0.34** |
| Busy cores, gateways | 1.82, 1.78, 1.76 | **1.50, 1.68, 1.63** | 1.93, 2.00, 2.15 |
| Busy cores, Ceph | 1.79, 1.55, 1.61 | 1.40, 1.61, 1.42 | **1.22, 0.96, 1.37** |
| Gb/s for each busy core | 0.90, 0.98, 0.97 | 1.06, 0.99, 1.06 | 1.01, 1.08, 0.92 |

On lateness and on total cost the two cannot be told apart. **We fetch from peers**, because:

- It asks 40% less of the disks, which are what an operator has least of. A popular repository spills
  over several gateways under redirection, and is then cached and fetched several times. Forks, which
  share packs, are cached once by object but twice by repository.
- A signed URL lives for a day, and most clients never renew one. Redirected, it dies with its node.
  A dead keeper costs one wait of at most 400 ms, and then a fetch from the store.
- Redirection needs every gateway to have a public name and certificate.

We had expected redirection to win clearly here, since these machines can move only about 200 MB/s each,
and a second hop spends that. But a peer's hop carries compressed bytes, and mostly *replaces* a hop
from a storage daemon.

A thousand clients that ask four gateways for one cold file fetch it 1.06 times
(`tessera-lab measure crowd`). Requests for the same chunk join on each gateway, and requests for the
same block join at its keeper.

## Decoded or encoded

Decoded chunks are sent as they are. Encoded blocks fit half as many again, and are shared, but cost a decode
at every use. `--cache-decoded-percent` divides the memory between them, so each side is one end of a setting.
The main job at 3 Gb/s on the local cluster, three runs each, in turn:

| Decoded | Fetched from Ceph for each byte served | Busy cores, nodes | Gb/s for each busy core |
|---|---|---|---|
| 90% | 0.39, 0.39, 0.45 | 1.47, 1.62, 2.01 | 0.73, 0.68, 0.53 |
| **40%** | 0.23, 0.33, 0.28 | 1.45, 2.01, 1.93 | 0.73, 0.56, 0.60 |
| 10% | 0.31, 0.27, 0.19 | 2.07, 2.40, 2.18 | 0.56, 0.51, 0.60 |

The machine was busy, so only the first column is dependable, and lateness told us nothing. Most of the saving
in fetches has come by 40%, and below that the nodes pay for decoding popular chunks again and again. With a
directory the kernel caches the stored bytes, so all of our memory holds decoded ones.

## What is not trusted, and what is not kept

A chunk is checked after it is decoded, by the node that will send it. If it fails, the next attempt goes
straight to the object store, so that no fault of a cache is reported as damage.

The disk cache is one file of 64 KiB slots, whose index is only in memory. A node therefore starts cold
whatever its disk holds, nothing is synced, and an old disk cannot mislead it. That is why we did not
take `foyer`, most of whose weight is in recovering an index. The price is a cold share of the cache
after each restart. The memory caches [admit a chunk by its popularity](cache-policy.md),
so that one scan of a cold file does not flush the popular ones.
