# What the cache keeps

## The problem

On [264 machines](264-machines.md), caches that hold a quarter of the estate missed 72% of the bytes. Each held 55 MB of chunks, and a file has up to 200.
`quick_cache` keeps what is wanted twice, but remembers an evicted chunk only for a short while. Each long download flushes that memory, so a popular file looks like a new one every time.

## A model first

A script played the main job's pulls in units of 1 MB, from cold, with steering's formula and a random load. It has no time, and so no read-ahead, crowds or pushes.

| Share of bytes missed | One node | Three | 60, behind 20 fronts | The same, five times as long |
|---|---|---|---|---|
| The earlier policy | 0.31 | 0.43 | 0.71 | 0.70 |
| **Admit a chunk if it was more popular than its victim before this request** | 0.27 | 0.37 | 0.56 | 0.51 |
| The same, counting this request | 0.28 | 0.36 | 0.60 | 0.53 |
| The earlier policy, with chunks encoded | 0.24 | 0.34 | 0.62 | 0.60 |
| The chosen one, encoded | 0.22 | 0.30 | 0.50 | 0.43 |
| That, with 95% of the memory and not 85 | 0.19 | 0.29 | 0.48 | 0.41 |

If the present request counts, each reader of a file that is larger than the cache evicts the part that it is about to come to.

Counting a small file's requests up to 33 times took the share of short pulls that miss only from 0.89 to 0.88 on the large cluster, and from 0.52 to 0.48 on three nodes. A short pull goes to any front, and no front sees a file often. We left that out.

The policy is our own code, since read-ahead waits in the cache, and admission by popularity alone would drop it before its reader came.

## What it gains by itself

**Less than the model said.** These are bytes missed for each one read, in the main job, with one build and a switch.

| | Before | After |
|---|---|---|
| One node on 1 GB, at 1.5 Gb/s; a busy machine | 0.40 | 0.34 |
| Three nodes on 3 GB, at 4 Gb/s; a busy machine and a debug build | 0.53 | 0.49 |
| The same with another seed and a release build, on a machine so busy that a quarter of the first run's bytes were not served in its time | 0.43 | **0.47** |
| Three nodes at 17 Gb/s; 32 quiet cores, seeds 7111 to 7113 in turn | 0.37, 0.37, 0.35 | 0.37, **0.39**, 0.33 |
| Fetches for each GB in those runs | 284, 320, 329 | 270, 296, 230 |
| % of pulls on time in those runs, the worse protocol | 76.4, 94.0, 91.8 | **68.8, 87.7**, 94.4 |
| Processor seconds that the host took from them | 58, 37, 22 | 73, 40, 2 |
| 264 machines at 30 Gb/s, the first pair of runs; two builds | 0.69 | **0.75** |

The last row is no clean comparison: the newer build also kept each download in its client's zone, so three zones cached the same files. For that the model gives 0.77 with the earlier policy and 0.65 with this one. **So no gain is shown on separate machines.**

Two parts were measured on the first row's load, once each:

- A chunk that lies across two steps of read-ahead was counted twice, and so looked popular. Counting it once gave 0.39 with the earlier policy.
- At first, unread chunks could evict half of the cache. With a fifth it was 0.33. The gain had vanished just where many streams were open, so that may be why, and a fifth is what ships. Only that run and the third row had it.

We had also believed that read-ahead was often evicted before it was read. A trace found 10 such fetches in 1,671.

## Encoded chunks lost

[The patch](trials/encoded-cache.patch), against `dba729c5`, caches chunks as they are stored, and keeps only the hottest plain.
On the second row's load it missed 0.41, and with the earlier policy 0.50. But every hit then costs a decode, and every miss two.
At 20 Gb/s the nodes took 8.4 to 9.2 cores in five runs, against 8.2 to 8.8 in three without it, and Ceph saved too little to show.
It might pay where a cell's disks are the limit.
