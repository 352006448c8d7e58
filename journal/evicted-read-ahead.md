# Read-ahead that was evicted before it was sent

## The problem

[On 500 machines](where-the-time-went.md) the caches missed 78% of the bytes, and reading further ahead made pulls later. We came to the cause by arithmetic, while looking for why.

Read-ahead waits in the cache, which protected unread chunks in a fifth of its room. That was 12 MB at a gateway and 3 MB at a front. A stream's window is 6 MiB, or 12 in a crowd, and a gateway had two or three streams.
Past the fifth, the cache evicts the *oldest* unread chunks, which are the very next that a stream will send. The stream then waits for a cold read, and halves its window, which soon grows back.

[An earlier trace](cache-policy.md) had found only 10 such fetches in 1,671, so we had ruled this out. But a window fills only while its client is slower than the disks, and that is when a gateway is busy.

## What was chosen

1. **While a third of the room for unread chunks is taken, all windows shrink alike until they fit in three quarters of it.** Streams that wait for the object store leave that room empty, and so keep their whole windows.
2. **A small cache gives unread chunks up to half of its room,** until they have 16 MiB. From 80 MiB on it is a fifth, as before. No cache holds more than it did.

One node on the embedded store had a cache that was full of a popular file. curl then pulled distinct files of 64 MB at 40 MB/s each. These are the bytes missed for each one read, where 1 is the least.

| Cache; window | Streams | Before, in two runs | After, in one |
|---|---|---|---|
| 60 MB; 6 MiB | 2 | 1.03, 1.10 | 1.00 |
| | 3 | 1.21, 1.24 | 1.00 |
| | 4 | 1.23, 1.32 | 1.00 |
| | 6 | 1.42, 1.30 | 1.03 |
| 60 MB; 12 MiB | 2 | 1.38, 1.26 | 1.07 |
| | 6 | 1.49, 1.56 | 1.04 |
| 14 MB; 6 MiB | 1 | 1.33 | 1.10 |
| | 3 | 1.44 | 1.12 |

The two changes were not measured apart. With the default cache of 1 GiB, the same began at about 35 streams of that speed.

## What was not built

| Design | Why |
|---|---|
| Each stream keeps its own read-ahead | Slow readers would hold memory that no budget covers. |
| A window is always at most its share of the room | It would slow streams that wait for a distant store, and whose chunks never wait. |
| Half of every cache for unread chunks | That [fetched more](cache-policy.md), since it evicts popular chunks. |

## Costs, and what is left

A gateway with a cache of 60 MB may lose 28% of its popular chunks to read-ahead, where it lost 20%. With 16 streams or more there, windows fall to 1 MiB, and no longer fit.
A client that stops suddenly still overfills the room, if its whole window was on its way. That is probably the tenth that is left in the smallest cache, since curl limits its rate in bursts.
