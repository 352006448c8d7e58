# Steering to the machine that holds the bytes

## The problem

[On 500 machines](where-the-time-went.md), gateways sent 1.65 bytes for each one served, their caches missed 78% of the bytes, and cold reads were 31% of a pull's time.
Every sending gateway has a disk server beside it, but [steering](steering-by-cache.md) knew only of caches. So a cold byte nearly always crossed the network twice.

Steering also waited 8 ms for its answers, where the typical round trip was 8.5. The gateway that has the bytes is no quicker than another, so probably about half of the time it was not heard.

## What was chosen

1. **The holders are probed too.** A front works out which machines hold each of its twelve samples, from the root's locations and the volumes that it knows. It probes the five that hold most, three homes and three gateways at random.
   Gateways name their machines in the list of nodes, after all that an older release reads. A chunk on a gateway's own disk counts 0.65 of one in its cache, and fetching everything weighs 1.5 downloads for each core, where it weighed 1.
2. **A round waits twice as long as its quicker half took,** at least 8 ms, and at most a fifth of the download's time at 1 Gb/s, or 50 ms.
3. **Each Xet fetch has homes of its own,** by its 16 MiB and not its 256. A popular file that fits in no cache then lies in several.
4. **In a crowd, a gateway beside a holder offers its reads to the disks,** its own first. All others still ask keepers.
5. **The chosen gateway fetches the first 4 MiB when the root is handed over,** while the client follows the redirect and connects. Not in a crowd, nor if the download may be held.
6. **A read prefers the holder whose machine has answered probes soonest.** By arithmetic, a front reads a given disk about every 6 s, and hears from its machine every 1.3 s.
7. **A gateway connects to up to 256 disks as it starts,** and a front to as many keepers. A short pull's prefetch begins before the notes for old clients, and not after them.

No safety rule changed. A holder, like a location, is only a hint, and a download still goes only to a gateway that has just answered. Load is still in the cost, so a holder with three more downloads than a cold gateway loses to it.
A dead or frozen holder does not answer, which costs its rounds their patience until it leaves the list. A dead disk beside a live gateway costs what a cold gateway does.

## The model

One machine cannot run 192 senders, and with 24 a holder is often met by chance. So the options were first compared in [a fluid model](trials/model-of-steering.rs) of the main job's long pulls. Each machine has a capacity that sending, receiving and reading share.
It has no round trips, pushes or read-ahead, and it stores the oldest checkpoint first. With two answers in five lost, today's steering gave 0.76 to 0.80 bytes from other machines, where the real run missed 0.78.
Its shares on time show only the order of the options. These rows have `cap=215`, and one seed.

| | From other machines, for each byte served | On time: whole files; Xet |
|---|---|---|
| As before | 0.80 | 18; 79 |
| Nearly every answer is heard | 0.76 | 29; 84 |
| That, with homes for each fetch and a weight of 1.5 | 0.66 | 41; 88 |
| Nearly every answer, and three holders | 0.60 | 52; 91 |
| With homes for each fetch too | 0.56 | 57; 93 |
| And a weight of 1.5; of 2 | 0.51; 0.50 | 56, 53; 93, 92 |
| **As chosen,** with two seeds | 0.53, 0.54 | 61, 61; 93, 93 |
| With half of all pulls for one file: before; about as chosen | 0.41; 0.29 | 70, 87; 95, 98 |

## Real processes

`bench namespaces` had 30 gateways, six of them fronts, 26 disks and an estate of 6 GB. The same pulls were played at 4 Gb/s for 15 s, by each build in turn.
The machine was shared with compilers, so only bytes are given. Three runs of pulls alone are left out, because it was so overloaded that transfers failed: 2 and 9 of 349 with the old build, and 62 with the newest, nearly all before their bytes and while etcd was starved.
So **each new build has one run, and not three.** The old build's run with one popular file lost one pull.

| | Before (`4378058e`) | Items 1 to 4 | All, with [read-ahead kept](evicted-read-ahead.md) |
|---|---|---|---|
| Pulls alone: sent by gateways for each byte served | 1.55, 1.64 | 1.36 | 1.31 |
| Received by gateways, Gb/s | 2.33, 2.74 | 1.55 | 1.30 |
| Missed, for each byte served | 0.86, 0.83 | 0.82 | 0.68 |
| With half of all pulls for one file: sent | 1.47 | | 1.28 |
| With a gateway frozen: sent, and no pull failed | | | 1.31 |
| The main job at 3 Gb/s: sent | 1.63, 1.79, 1.86 | 1.44 | |

The last column also has [wider first windows and the own disk first](cold-connections.md). Items 5 to 7 save round trips, which cost nothing here, so **their gains were not measured.** Tests count what they do.
With `--delay 2ms`, the program that delays packets was itself the limit, and neither build had a pull on time. The old one then completed 0.11 Gb/s of 2 and the new one 0.40, in one run each.

## What lost

| Design | Why |
|---|---|
| All of a repository's packs on one triple | In the model 0.47 against 0.51, and no more pulls on time: one disk and one link then carry a whole pull. It would also defeat the steering of writes. |
| Not caching what lies on the own disk | 0.51 either way. |
| A cost that multiplies load by the share to be fetched | No better than the sum. |
| Twenty homes | 0.45 against 0.46, for twice the probes. |
| A reconstruction whose URLs name the holders | Not built. Every release of hf_xet retries at the same URL, and fails or hangs if that node has died. |
| [Fetching a Xet read of 16 to 64 MiB in halves of segments](trials/xet-in-halves.patch) | In the model, fetches of 8 MiB put 97% on time against 93, and 89 against 73 for the releases that are not steered. But hf_xet 1.4.3 fails on two ranges of one pack that touch, as a scenario showed. Halves with names of their own would give two gateways of different releases different layouts, and gain nothing for files of the real size. |
| Sending a short pull to its holder | Not built. A probe, a redirect and a new connection are three round trips, and the cold read is one. |

## At real sizes

A Xet fetch or one of hf_transfer's ranges lies in one pack or two, whatever the file's size, so those gain as much or more. Their manifests have no locations, so the front glances at those packs' records, waits 12 ms at most, and remembers the answer.
**A whole file of gigabytes gains nothing,** since it lies on all disks. Holders are not looked for above 256 MiB.

## What stands in the way

- Half of the bytes still come from another machine. A whole-file pull is one answer from one gateway, which holds one of its packs. Three quarters of the bytes are in files of over 50 MB, and a cache has 70.
- hf_xet before 1.3 cannot be redirected. It pulls an eighth of the bytes, at gateways that the load balancer picks.
- A round now has up to eleven probes where it had nine. By arithmetic, probes are about 2% of a sender's packets.
- A cold pull of a switched repository [already waits](round-trips.md) for etcd twice at most and for a disk once. Before the switch a snapshot waits up to eight times, and old clients' notes add a read and a commit. Each of those keeps a promise, and none was shortened.
- A short range in the middle of a pack, of a file with a long manifest, still waits for the pack's record, then its table, and then its bytes.
