# What the main job costs a node

## The problem

The embedded main job cost 3.4 processor seconds for each GB that was read. A study put its floor at 0.81, and the target of 6 Gb/s for each busy core is 1.33.
**That is missed: it now costs about 2.4, which is 3.3 Gb/s.** [Whole runs of `297b363`](first-seconds.md#the-whole-benchmark-afterwards) gave 3.2 to 3.4 on a quiet host, where `020d30f` had 1.8. [The write path has its own entry](write-cost.md).

## The method

One store was prepared for 24 Gb/s. Each run began from a copy of it, with cold objects, and played the same ten seconds. One build had a switch for each change. The machine was quiet, with 32
virtual cores and no AVX-512. Two runs of one variant differ by up to 0.2, and the two series ran on different machines, so compare only within a column.

## What each change gains by itself

| Processor seconds for each GB | First series | Second series |
|---|---|---|
| With everything that had landed | 2.62, 2.62 | 2.53, 2.34 |
| Without batches of SQLite reads | 2.82, 2.82 | 2.40 |
| Without huge pages | 2.74, 2.69 | 2.43 |
| Without reading the metadata file at the start | | 2.42, 2.37 |
| With direct reads of objects | 2.48, 2.49 | 2.21 |
| With lookups on the serving threads | 2.56, 2.56 | |
| With CUBIC in place of BBR | 2.51 | |
| With 8 serving threads | 2.58, 2.73 | |
| With 2 MiB unsent in a socket, not 0.5 | 2.75 | |
| With 64 chunks decoded in a turn, not 8 | 2.70 | |

Between the series a switch came to read its owner's tokens in bulk, which removed most metadata reads. Huge pages went to the arena only, and the coder changed.
In the first series 0 to 33 of 1,471 pulls were late in a run, and in the second none in any.

- **Batches of reads** stay. They saved 7% under those bursts of reads, and save nothing that we can measure without them.
- **Huge pages** were first given to the heap too. An idle node then held 85 MB and not 20, and one whose settings allow 832 MiB held 856. Now only the arena has them,
  and only where the kernel waits to be asked. In the main job that gains nothing that we can measure. For warm reads, see below.
- **One layer of middleware** in place of six, and **a long manifest that is read with its table**, were not timed alone. The second saves a cold, steered read round trips to its cell, which a test counts.

## What lost

| Design | Why |
|---|---|
| [Direct reads](trials/direct-reads.patch) | They save 5 to 9%, and at 56 Gb/s 313 and 398 of 3,478 pulls were late, against 1,478 and 805. But the disk reads 13.2 GB in place of 4.5, and a node's default cache is only 1 GiB. That disk does 4 GB/s, and most do not. |
| Reading the metadata file at the start | We blamed a cold file for the late pulls of the first seconds. It made no difference. |
| Lookups on the serving threads | 2%, before most lookups went. A slow disk would then stop every connection of that thread. |
| [Copying received bytes into the arena](trials/received-bytes-in-the-arena.patch) | Nine page faults in ten are for HTTP's buffers, and for chunks that span two of them. This removed four in ten, and 400 MiB. But the copy cost what the faults had: 2.07, 2.17 and 2.28 Gb/s for each core, against 1.89, 2.31 and 2.28. By a mistake, nothing had migrated in those runs, so every byte was relayed, which should have favoured it. |
| 12 serving threads, not 32 | 3.33, 2.93 and 3.49 Gb/s, against 3.51, 3.25 and 3.68. The host was busy in the first two. |
| CUBIC | 4% on loopback. Which congestion control suits the users' network is for the operator to say. |

## The profile beside the floor

From the first series, which cost 2.95 under the profiler. The floor is the study's, from a processor with AVX-512. On that one the same job cost 1.44 in one overloaded run at 8 Gb/s.

| | Measured | Floor |
|---|---|---|
| Sending: the copy is 0.22, and waking the client 0.07 | 0.49 | 0.28 |
| Sleeping and waking, 8,700 times for each GB | 0.30 | 0 |
| SHA-256 | 0.27 | 0.22 |
| Decoding, for downloads and read-backs; and its CRC | 0.19; 0.07 | 0.10 |
| Reading objects | 0.17 | 0.02 |
| The gear scan; BLAKE3 | 0.17; 0.15 | 0.02; 0.06 |
| Coding | 0.16 | 0.04 |
| Receiving | 0.10 | 0.04 |
| Copies; the allocator; page faults | 0.10; 0.09; 0.05 | 0 |
| All else: tasks, HTTP, SQLite, writing, interrupts | 0.64 | 0.03 |
| | **2.95** | **0.81** |

The split of the floor is ours, from the study's costs for each step. Sending, receiving, the hashes and the codec are 1.6 on this machine, which is already over the target.
A profile by caller found nothing of ours in the last row above 2% of the whole.

A later profile, with AVX-512, at 6 Gb/s and just before [SQLite stopped counting its memory](first-seconds.md), is as flat. Sending has 17%, reading objects 13%, SHA-256 9%, decoding 8%, receiving 5% and SQLite 5%.
Across those, clearing fresh pages takes 12%, for the kernel's cache, for sockets and for ours. A node that has run for a while no longer pays for its own: with its cache touched beforehand it had 3.7 Gb/s.

## The highest load

**The target, 1.5 times the baseline's, is missed.** These are single scaled runs of 10 s, on 32 cores without AVX-512. The baseline has no setting to scale.

| Build | Gb/s | Pulls on time, by the worse protocol | Busy cores: the node; the load and the hub | Processor seconds that the host took |
|---|---|---|---|---|
| `ffbc4bd` | 40 | 99.4 | 14.1; 5.9 | 7 |
| `ffbc4bd` | 46 | 5.9 | | 272 |
| `297b363` | 34 | 100 | 11.3; 4.8 | 13 |
| `297b363` | 40 | 99.9 | 14.4; 6.3 | 7 |
| `297b363` | 46 | 5.8, and 105 transfers failed | | 261 |
| `0c78e79` | 46 | **99.6** | 14.9; 6.2 | 0 |

So both are lower bounds: neither build has failed a load of this table on a quiet host. Earlier searches gave the baseline 44 to 48, which makes the target 66 or more.
At today's cost that needs 30 of the 32 cores, 9 of them for the benchmark itself, and leaves none for a burst. So this miss follows from the first.

`cee4f65` had 48 and 71% on time at 56 Gb/s, and most of its late pulls waited for chunks that were on their way. That load has not been run again. We guessed at `--read-depth`.
But at 46 Gb/s five of the six late pulls waited for metadata, and at 24 a depth of 64 MiB gained nothing, though on a busier host. It stays at 16.

## Warm reads

These are of `measure warm-reads --seconds 1` **on a machine with a load of 200**, in turn. The two builds were also optimised differently, in the newer one's favour.

| GB for each processor second, and over nginx's in that run | 10 MiB | 64 KiB |
|---|---|---|
| `020d30f` | 2.72, 2.38, 2.78; 0.23, 0.24, 0.26 | 0.84, 1.04, 1.27; 0.37, 0.36, 0.37 |
| `cee4f65` without huge pages | 3.16, 2.86, 3.06; 0.38, 0.50, 0.26 | 0.90, 1.04, 1.02; 0.42, 0.43, 0.40 |
| `cee4f65` | 3.67, 2.94, 3.37; 0.33, 0.30, 0.27 | 1.07, 0.99, 1.45; 0.36, 0.45, 0.52 |
| Target | 0.7 | 0.5 |

Huge pages gave 3 to 16% more for 10 MiB in each pair, which is why they stay. **Both targets are missed.** What would close the first is [not to copy](sending.md).
Of a request for 64 KiB, 41% is the send, and 9% the allocator. No function of ours has 3%.

On a quiet machine, in turn, with release builds:

| GB for each processor second, and over nginx's in that run | 10 MiB | 64 KiB |
|---|---|---|
| `020d30f` | 2.21, 2.62, 2.40; 0.49, 0.41, 0.39 | 0.41, 0.51, 0.50; 0.24, 0.19, 0.20 |
| `0c78e79` | 2.70, 2.82, 2.85; 0.51, 0.47, 0.49 | 0.70, 0.68, 0.80; 0.37, 0.25, 0.38 |

In a profile on a busy machine, the kernel had 81% of the long ranges: 24% to copy, 11% to wake and 8% to clear the sockets' pages. So a server that copies, and does nothing else, would reach about 0.6.
Of the short ones it had 51%, at a ratio of 0.40. To reach 0.5, two fifths of the rest would have to go, and its largest parts are the allocator (7%) and copies (2%).
