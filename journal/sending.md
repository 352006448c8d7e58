# What a sent byte costs

## The problem

Warm reads gave about half of nginx's bytes for each processor second, against targets of 0.7 for ranges
of 10 MiB and 0.5 for 64 KiB. nginx copies nothing. We copy each byte into the socket once, and that copy
was 29% of a warm node's time. In the main job, sending was 24%, and faulting pages and giving them back 6%.

**Both targets are still missed.** Four designs were built. We kept the dullest.

Every figure here is from a virtual machine that compilers kept at a load of 20 to 70, on cores that they
did not use. Builds had no link-time optimisation. Variants alternated. A difference of a twentieth is noise.

## Kept: one arena, and larger pieces

- Chunks, blocks and reads from a directory live in one arena that all threads share
  (`runtime/src/buffer.rs`). No page of it is faulted twice, and no buffer is zeroed.
- A connection that arrives while fewer than 512 are open may have 512 KiB unsent, and not 128.
- A request passes one layer of middleware, not three, and a short range looks for its chunks once.

| `measure warm-reads --seconds 2` | Before (`1a9b501`) | After (`8d39b42`, without huge pages) | Target |
|---|---|---|---|
| 10 MiB, GB for each processor second | 1.79, 1.81, 1.88 | 2.26, 1.82, 2.23 | |
| The same, over nginx's in that run | 0.51, 0.49, 0.50 | **0.53, 0.41, 0.56** | 0.7 |
| 64 KiB, GB for each processor second | 0.82, 0.75, 0.74 | 0.95, 0.86, 1.04 | |
| The same, over nginx's in that run | 0.46, 0.38, 0.43 | **0.39, 0.46, 0.45** | 0.5 |

nginx happened to be faster in the second column's runs (4.0 to 4.4 GB against 3.5 to 3.7), so the
ratios show hardly any gain. The main job's cost did not clearly change either: at 16 Gb/s the node took 5.20
and 5.39 cores, against 5.53 and 5.27, with the arena still in huge pages.

It costs a little elsewhere. With 10,000 slow streams, each took 252 KiB against 245, and sockets held
1,450 MiB against 1,344 (one run each). And what the arena has once used stays resident.

## Lost: lend the pages to the socket

`sendfile` and `vmsplice` give the socket references to our pages, and it never says when it has done with
them. An acknowledgement is no proof: on loopback the receiver's queue still holds them. A page that was used
again too early would send wrong bytes. `MSG_ZEROCOPY` does say, but copies anyway on loopback, so we could not
have measured it. The only safe rule that we found is **never to write a page twice**.

A program of one thread, sending ranges of 10 MiB on loopback, showed which kind of page to try. These are GB
for each processor second, one run each, in pieces of 128 KiB, 512 KiB and 1 MB.

| | Copied | `sendfile` from a `memfd` | `vmsplice` | `vmsplice` of huge pages |
|---|---|---|---|---|
| Sent | 1.9, 2.2, 2.7 | 2.5, 2.4, 3.3 | 2.8, 2.3, 1.7 | 3.9, 3.0, 4.9 |

So commit `39bc1cf` decodes chunks into huge pages, one after another, lends them through a pipe, and gives
each page up when its last chunk has gone. In this comparison both sides had huge pages throughout.

| | Copied | Lent |
|---|---|---|
| Warm 10 MiB, GB for each processor second | 2.43, 2.06, 2.13 | 1.98, 2.12, 2.10 |
| Warm 64 KiB, lending from 32 KiB up | 0.91, 1.00, 0.90 | 0.62, 0.69, 0.58 |
| The main job at 16 Gb/s, the node's cores | 4.99, 5.44, 5.47 | 5.48, 5.96, 5.99 |
| Its peak, MiB | 1,511, 1,464, 1,948 | 2,030, 2,084, 2,600 |
| In its profile: copying into sockets | 9.2% | 2.2% |
| all of sending | 20.4% | 18.4% |
| clearing pages | 3.1% | 12.6% |

We expected warm reads to be nearly twice as cheap, since by then the copy was 45% of them. The copy went, and
other work in the kernel took its place; we did not find out which. A third of what the main job reads from chunks
misses the cache, and each such byte now needed a new page. One live chunk also keeps a whole huge page.
Under TLS none of this could have helped.

## Lost: huge pages for the arena

[They have since come back](read-cost.md).

They make the copy cheaper, and we landed them first (`04447d3`), having looked at processor time. Then pulls were
late. The same program, with and without them:

| | Huge pages | Without |
|---|---|---|
| Warm 10 MiB, GB for each processor second | 2.08, 2.09, 2.00 | 1.92, 1.85, 1.74 |
| The main job on six cores, on time by the worse protocol: 8 Gb/s | 74, 83% | 97, 99% |
| The same at 9 Gb/s, with its files in memory | 75, 90% | 86, 98% |

A node starts cold, and must touch its whole cache for the first time while it serves. Here fresh huge pages were
filled at between 0.3 and 8 GB/s, and small ones always at about 1.2. We suspect that the slow ones had to come from
the host. A thread that touched them 24 MiB ahead did not help: both columns have it. A node that runs for weeks
would pay this once, so on real hardware they deserve another trial.

## Lost: a thread for each connection's whole life

Waking threads is about a tenth of the main job. Commit `5e8409d` keeps each connection on one thread, which has its own
poller, so that nothing is handed over or stolen.

| | Shared threads | Pinned |
|---|---|---|
| Warm 10 MiB, GB for each processor second | 2.05, 2.37, 2.30 | 2.20, 2.35, 2.09 |
| Warm 64 KiB | 0.96, 0.93, 0.99 | 0.84, 1.31, 0.90 |
| The main job at 16 Gb/s, the node's cores | 5.42, 5.35, 5.63 | 5.12, 5.36, 5.38 |
| On time, the worse protocol | 96.6, 99.5, 96.2% | 96.6, 98.0, 96.9% |

It saves a thirtieth, if anything, and a lone cold stream would have to decode and send on one core.

## The peak under hf_xet 1.1.10

Its download of 10 GB took the node to 672 MiB, against a target of 512. We had blamed the allocator, but the peak follows
`read_memory`, which was itself 512 MiB. With 2 GB on six cores it was 468 MiB before the arena, 453 with it, and 220
with `read_memory` at 128 MiB, at the same speed. The default is now 256 MiB, and 10 GB on twenty busy cores peaked at
**468 MiB** (one run each).

## Overload

At 56 Gb/s the main job sometimes collapsed, with transfers given up after 10 s. We suspected a spiral, in which
read-ahead is evicted unread and fetched again. Six cores at 22 Gb/s collapse in the same way, and show none: 5.7 cores
were busy, and the node fetched 0.11 bytes for each served, against 0.21 at 10 Gb/s. No pull failed. The two
transfers that were given up were pushes, which give way, as migration did (to 1.5%).

The load does not wait for answers, so once the cores are full every pull shares them with ever more others, and only
a tenth were on time. Nothing sheds load or favours short reads. We did not repeat the run at 56 Gb/s itself.

## Next

Of a 64 KiB request, 43% was spent outside the kernel, a fifth of that in the allocator and the rest thinly over HTTP,
routing, tasks and metrics. A route for content that bypasses the router is what we would try. For large ranges it is huge
pages that are touched before the node says that it is ready.
