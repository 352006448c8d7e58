# Why a new node's first seconds were late

## The problem

At 24 Gb/s, the embedded main job had 99.4, 100, 98.6, 99.5 and 94.5% of pulls on time. Of 81 late pulls, 78 began in a run's first four seconds, and most of them waited for metadata.
A lookup that takes 0.4 ms at the median took 50 to 330 ms there. Each run begins with a node that has just been restarted.

## The cause

We recorded every context switch of a run's first two seconds, with `perf record -e sched:sched_switch -g`, and added up for how long threads stood in each stack.
The machine was overloaded, which magnifies the waits and does not change their order.

| Threads | Waited for | Seconds in all | Longest, ms |
|---|---|---|---|
| Lookups; SQLite's writer | A mutex of the C library | 26.9; 1.5 | 280 |
| Lookups; SQLite's writer | The lock on the process's mappings, in `mprotect` | 1.2; 0.2 | 48 |
| Serving | The same lock, in a page fault | 14.3 | 94 |
| Serving | A pool of threads, to hand it work | 10.0 | 240 |
| Lookups | The metadata file's pages | 0.5 | 17 |
| The writer and its counter | `fdatasync` | 0.35 | 10 |

It is one chain.

1. A new connection to SQLite fills its cache from `malloc`, which grows a thread's heap a page at a time, with an `mprotect` for each.
2. That call needs the lock on the mappings, for which a new node has much other use: it touches 3 GB for the first time, and starts over a hundred threads.
3. SQLite counts its memory under one mutex for all connections, and holds it while it calls `malloc`. So every lookup, and the writer, stood behind each call.

It ends once the heaps have grown. A host that takes a processor away from the holder makes it much worse, which is why the runs differed so.

## What each change gains by itself

One store was prepared for 24 Gb/s. Each run began from a cold copy of it and played the same ten seconds, on 32 cores. The variants ran in turn, three times.

| Scaled | Late pulls, of 1,555 | p99 of a pull's time, over its allowance | Gb/s for each busy core |
|---|---|---|---|
| As it was | 2, 1, 0 | 0.52, 0.51, 0.41 | 2.86, 2.94, 3.01 |
| SQLite does not count its memory | 0, 0, 0 | 0.35, 0.32, 0.32 | 3.38, 3.32, 3.60 |
| Also, a heap grows 64 MiB at a time | 0, 0, 0 | 0.29, 0.47 (*), 0.29 | 3.44, 2.88 (*), 3.79 |
| Also, all threads start before the node serves | 0, 0, 0 | 0.28, 0.35, 0.30 | 3.51, 3.25, 3.68 |

(*) The host took 38 processor seconds from this run, and under 4 from each other run of the last three rows. It took 34 and 7 from the last two runs of the first row, so **the first row's gap is partly the host's.**

| Unscaled, on another machine | Late pulls that lost most in `metadata`: two quiet rounds; one with a very busy host |
|---|---|
| As it was | 5, 14; 58 of a sample of 169 |
| Only the heaps' growth changed | 2, 0; 15 of 151 |
| Only the metadata file was in memory | 5; 48 of a sample of 192, and 52 of 143 |

The two changes to the allocator stay. Starting the threads early gains nothing that a quiet machine shows. It removes the fourth row of the first table, in which a pool stays locked while it starts a thread.
With it an idle node on 32 cores had 147 threads and 26 MB of its own, against 76 and 24. At first a node of one core started 81 too, so a thousand would have passed the usual limit of 32,768. So a pool started at most two for each core.

**We then took [that change](trials/early-threads.patch) out again.** The test of an overloaded node's memory failed with peaks of 591, 599 and 596 MiB, where 576 are allowed. Without the early start it had 547 and 464.
Probably work goes round all the threads that exist, and each keeps freed pages of its own. The runs of `297b363` and `0c78e79` on this page had the change.

## Wrong guesses

| Guess | What we found |
|---|---|
| The migration's opening burst fills the writer's queue, or syncs are slow | The writer waited four times as long for the mutex as for syncs. The burst matters only because it opens all sixteen connections at once. |
| The metadata file is cold | A fiftieth of the lookups' wait. [Reading it at the start](read-cost.md#what-lost) had already gained nothing. |
| Huge pages are slow to touch | Without them: no late pull, p99 of 0.28, 0.33 and 0.40, and 3.48, 3.37 and 3.27 Gb/s. No difference. |
| The cache should be touched before the node is ready | With 2 GiB touched: p99 of 0.31 and 0.30, and 3.70 and 3.76 Gb/s. A third run, from which the host took 74 s, had 5 late pulls. It only moves a cost that is paid once, and an idle node would hold its whole cache. |

[An earlier entry](cold-start.md#smaller-things) had seen the waits for `mprotect`, and let them come back as a small thing. It had not seen the mutex, which turns one thread's wait into everyone's.
The report's phases said where the time went, and not why. One record of context switches did, after three rounds of guesses.

## The whole benchmark afterwards

`tessera-lab bench --gbps 24 --seconds 10`, with seeds 527101 to 527103, in turn. `020d30f` had no setting for the check, and so ran only unscaled.

| | Pulls on time, by the worse protocol | Pushes | Gb/s for each busy core | Processor seconds that the host took |
|---|---|---|---|---|
| `297b363`, scaled | **100, 100, 100** | 86.5, 97.5, 100 | 2.57, 3.41, 3.17 | 56, 2, 5 |
| `297b363`, unscaled | 37.3, 98.6, 98.95 | 37.8, 92.5, 94.7 | (2.62), 2.53, 3.26 | 416, 54, 11 |
| `020d30f`, unscaled | 4.0, 97.9, 79.7 | 0, 95.0, 65.8 | (3.90), 1.81, 1.72 | 499, 2, 42 |

The host overwhelmed the first unscaled pair. Two pulls of `297b363` and 39 of `020d30f` failed there, and the figures in brackets count bytes that were not served in the run's time.
In the scaled runs, the p99 of a pull's time was 0.58, 0.34 and 0.40 of its allowance.

## Unscaled is still missed

Of the 22 late pulls of the other two unscaled runs, 19 lost most in `file_check`. A short range has 100 ms, and SHA-256 takes 108 for one of the backlog's files of 171 MB.
Only five or so late Xet pulls are allowed in a run, so a few such ranges decide it. They come early because migration has not yet reached their files.

We timed the checks. One of 100 to 183 MB usually waited under 15 ms for the hub, and spent 0.76 to 1.4 ms on each MB's hash, against a floor of 0.63.

| Design | Result |
|---|---|
| [Hashing 16 MiB in a turn, not 4](trials/longer-turns-for-a-check.patch), to change threads less often | 5, 5, 4 and 5 late pulls of 653, against 6, 6, 5 and 5, at 12 Gb/s on twelve busy cores. Too little for the memory that it would have to account for. |
| [Receiving into the arena](trials/received-bytes-in-the-arena.patch), to fault fewer pages | 6 against 6, in one such run. |
| Sending a short range before its verdict | That is what real files get, and what the scaled run measures. For a small file it would give up a check. |
