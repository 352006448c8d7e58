# A node's distance from its floor

An embedded node was to serve 4.5 Gb/s for each busy core, and be on time at 40 Gb/s. **Both are missed.** It serves 3.1 to 3.4, and was on time at 40 in one run of three.
The codec and the search for boundaries became a fifth to two fifths cheaper. That is about 5% of the job, and less than the host's own drift.

Unless it says otherwise, all ran on 32 virtual AMD EPYC cores without AVX-512, with nothing else on them, as `tessera-lab bench --seconds 10`.
The host's speed drifts by a tenth within minutes. The load generator's work is fixed for a seed, so we also give the node's cores over its cores.

## The profile

These are processor seconds for each GB served, from one run each under `perf`, without link-time optimisation, and before the new search. That adds up to a tenth, partly to waking.
The floor is each step's cost on one thread of this processor, from cold memory, times the bytes that pass through it. [The study's floor](read-cost.md#the-profile-beside-the-floor) of 0.81 was for a processor with AVX-512.

| | Floor here | One node, 24 Gb/s | Three nodes on own disks, 16 Gb/s |
|---|---|---|---|
| Sending, of which half is the copy | 0.31 to 0.38 | 0.49 | 0.74 |
| Tasks, HTTP, metadata and the caches' tables | 0 | 0.46 | 0.88 |
| Sleeping, waking, interrupts and other calls | 0 | 0.33 | 0.60 |
| SHA-256 | 0.24 | 0.25 | 0.25 |
| The allocator, copies and page faults | 0 | 0.25 | 0.32 |
| Decoding, with its CRC | 0.09 | 0.19 | 0.32 |
| Reading objects from the directory | 0.09 | 0.15 | |
| BLAKE3 | 0.11 | 0.14 | 0.14 |
| Coding | 0.07 | 0.14 | 0.14 |
| The search for boundaries | 0.06 | 0.13 | 0.12 |
| Receiving | 0.05 | 0.10 | 0.25 |
| | **about 1.05** | **2.63** | **3.78** |

The target is 1.78. The rows that have a floor take 1.59, so it leaves 0.19 for the three that have none, which take 1.04. No function of ours in those has over 0.7% of the whole.
The three nodes fetched 0.31 bytes for each one served, and the single node 0.14. Their profile is from before reused chunks were checked on the disk servers.

Profile a new virtual machine only after touching its memory. In a first profile, clearing pages seemed to take 6.8% and the copy out of the kernel's cache twice its later share.

## What each change gains by itself

These are nanoseconds for each byte, on one thread, for 2 MB that stay in the processor's cache and for 400 MB that do not. Each is the best of several passes in one run. Decoding includes the CRC. The stored bytes are unchanged.

| | bf16: coding | Decoding | fp32: coding | Decoding |
|---|---|---|---|---|
| Before | 0.72; 0.81 | 0.25; 0.28 | 0.56; 0.66 | 0.24; 0.27 |
| AVX2 in place of SSSE3, no bytes stored for a leaf, and no last copy | 0.63; 1.01 (disturbed) | 0.19; 0.28 (disturbed) | 0.55; 0.62 | 0.22; 0.25 |
| Also, planes are split and joined with AVX2 | **0.55; 0.66** | **0.18; 0.20** | **0.39; 0.49** | **0.14; 0.16** |

A processor without AVX2 now uses the portable kernels, which are slower than SSSE3's were.

| The search for boundaries | In cache; not | Share of the main job |
|---|---|---|
| The library's, with AVX2 | 0.54; 0.61 | 4.9%, 5.0% |
| One scalar lane | 0.43; 0.44 | |
| **Two lanes, with eight steps to a shift** | **0.31; 0.36** | With a prefetch: 4.1%, 3.9% |
| Three or four lanes, with four steps | 0.30; 0.37 | |

[Three lanes had lost before](write-cost.md#what-lost), against a library that took 0.38 on that machine. In the job two lanes take 0.55, and had gained almost nothing without the prefetch. About half of the bytes that are cut are searched, and the rest are guessed.

The cache now hashes its keys with `foldhash`, and a chunk is coded in a buffer that its thread keeps. They remove 0.5% and 1% that the profile showed, but a later profile could not tell either gain from noise.

## All together

Release builds at 24 Gb/s, in turn, with and without those changes. All six runs were on time.

| Seeds 11, 12, 13 | Without | With |
|---|---|---|
| Gb/s for each busy core | 3.40, 3.36, 3.27 | **3.07**, 3.37, 3.37 |
| The load generator's cores | 2.22, 2.22, 2.34 | 2.65, 2.28, 2.38 |
| The node's cores over those | 3.18, 3.22, 3.13 | 2.95, 3.12, 2.99 |

So the first row shows no gain, and the last shows 3 to 7%.

## At 40 Gb/s

| Seed | Pulls on time by the worse protocol, % | The node's cores | Taken by the host in a second, % |
|---|---|---|---|
| 21, 22, 23 | **97.5, 76.4**, 99.3 | 13.4, 11.5, 13.2 | not noted |
| 22, and again with `--read-depth 64MiB` | **96.7**, 99.8 | 13.5, 13.0 | up to 20; up to 2 |
| 21, likewise | **76.9, 79.4** | 15.4, 15.6 | 9 to 20; 5 to 20 |
| Another, with an earlier trial build | 99.6 | 12.4 | not noted |

Where it was noted, lateness followed what the host took, so these runs say nothing about the depth. In the two worst of those, most late pulls had been held by admission, or had waited for chunks on their way.
The first seconds read 0.8 to 1.5 GB/s from the one disk and write up to 0.8. Under 95% of pushes were on time in every run.

## What lost

| Design | Figures | |
|---|---|---|
| [An allocator that takes HTTP's buffers from the arena](trials/network-buffers-from-the-arena.patch), against `f85de954` | The node's cores over the load's: 3.10, 3.11, 3.13, 3.05 and 3.09, against 3.21, 3.21, 3.15 and 3.09, for several least sizes. | It spares [the copy that lost before](read-cost.md#what-lost), and page faults fell by 0.5% of the job. About 2% is not worth an unsafe allocator. |
| Also huge pages for the heap | 3.08 and 2.92. | Perhaps 3% more, for [the memory that ruled them out](read-cost.md#what-each-change-gains-by-itself). |
| [`SO_RCVLOWAT` on connections to disks](trials/one-wake-for-a-long-read.patch), against `4e807f8a` | Nodes: 4.04 and 4.02, against 3.97 and 3.99. Disk servers gained 3%. | It is untried on a real network, where packets are smaller. |
| Reading objects in steps of 128 KiB, into one warm buffer | A small program took 0.14 seconds for each GB, against 0.17. Aligning the buffer changed nothing, and `mmap` took 0.19. | Under 1%. |
| Prefetching before a send, a decode or BLAKE3; larger sends | No gain in small programs. | |
| Lending pages to the socket | A small program took 0.12 under Reno, against 0.24 for a copy. Under BBR, this kernel's default, it took 0.40 against 0.31 to 0.38. | It is the largest saving that we know of, but only without BBR, and it is [still unsafe](sending.md#lost-lend-the-pages-to-the-socket). |

We had guessed that the send made many small system calls. Nine tenths of its bytes go in calls of over 256 KiB, and an object is read 1 MB at a time.
Two SHA-256 messages on a core, and not decoding a reused chunk twice, would each save under 2% by arithmetic, and were not built.
