# Every written byte once

## The problem

A study of `020d30f` put a whole-file push at 2.2 times its floor, and a Xet push at 3. Four things stood out.

- A Xet push was hashed only after its last pack, which is two minutes for 200 GB. `tessera push` of 2 GB had 0.25 of one core's SHA-256.
- Read-backs were 44% of S3 requests, and each window waited for its own. With 30 ms to the bucket an upload fell from 340 MB/s to 60.
- Our client compressed with LZ4, and the node decoded that and coded it again.
- A push of small files made about 20 a second, since each file asked for the hub's guesses.

Unless it says otherwise, a figure is **one run** on a quiet machine with 32 cores and no AVX-512, whose SHA-256 does 1,485 MB/s. One build had a
switch for each change. `measure own-push` and `measure far-bucket` repeat them.

## What each change gains by itself

| Change | Figure | Without | With |
|---|---|---|---|
| [A prefix is hashed while the rest arrives](#hashing-while-it-arrives) | 2 GB, over SHA-256: all new; 75% shared | 0.38; 0.42 | 0.49; 0.55 |
| Packs are sent as frames, and stored as they came | The same | 0.47; 0.51 | 0.49; 0.55 |
| | Processor seconds for each new GB: the node; the client | 5.2; 5.3 | 3.6; 3.7 |
| Short files ask for guesses once | Files of 100 kB a second (100 files without, 500 with) | 88 to 91 | 1,001 to 1,011 |
| Six windows are read back ahead | MB/s with no delay; with 30 ms | 470; 143 | 437; 337 |
| | GETs for 200 MB | 210 | 149 |
| The coder's kernels without AVX-512 | See [below](#the-coder) | | |

Not measured alone: read-backs of 4 MiB with each table once (with them and nothing ahead, far over near is 0.31, against the study's 0.18), and the client's
reading and cutting on two threads in an arena. All that is relied on is still read back, by each upload. Remembering read-backs for ten minutes gained the study a fifth of a
migration's cost, and was ruled out because an import could inherit damage.

## Hashing while it arrives

| Option | |
|---|---|
| The gateway hashes packs as they come | It knows neither their order nor the reused chunks between them, and packs reach different gateways. |
| **The client states each stretch as terms, and carries a sealed state** | Chosen. No gateway remembers anything, and a prefix that does not fit is ignored. |
| **The client also sends up to seven states of its SHA-256, and the parts of one stretch are hashed side by side** | Added. A part counts only if the node's own hash arrives at the state that it began from. Otherwise it is hashed again, so a false state costs only time. |
| Several stretches at once, each from a claimed state | Not built. The shard would have to carry and join hundreds of sealed states. |

Only our own client gains. hf_xet states no term before its shard, so its files are still hashed afterwards.

One stream on the node starts a pack behind the client's, stands still between requests, and so never catches up. With the store in memory it reached only 0.56 and 0.58.

## Against `020d30f`

Release builds, three times in turn, on the quiet machine.

| | Target | `020d30f` | One stream on the node (`297b363`) | `0c78e79` |
|---|---|---|---|---|
| `tessera push` of 2 GB, over SHA-256: all new | 0.7 | 0.15, 0.23, 0.21 | 0.41, 0.46, 0.44 | **0.52, 0.56, 0.57** |
| 75% shared | 0.7 | 0.32, 0.32, 0.29 | 0.46, 0.52, 0.51 | **0.69**, 0.71, 0.72 |
| MB/s with 30 ms to the bucket | | 56, 60, 55 | | 323, 323, 312 |
| The same, over none | 0.8 | 0.21, 0.19, 0.20 | | **0.71, 0.73, 0.798** |
| Processor seconds for each migrated GB | half | 4.90, 4.70, 5.14 | | **3.19, 3.23, 3.31** |
| Legacy bytes for 400 MB that are pulled and migrated | 1.05 | 3.83, 3.83, 3.00 | | 1.00, 1.00, 1.00 |
| That download, seconds | | 6.2, 5.9, 5.9 | | 1.9, 2.0, 2.0 |
| That gateway's peak, MiB | | 99, 98, 92 | | 674, 658, 646 |

**A push of new bytes misses 0.7.** It takes 2.3 s, of which the client's own hash is 1.26. With a quarter of the packs to send it takes 1.8, so the rest lies in those: four at a time are each decoded, written, synced and read back in turn.
Half of the node's time is the kernel's, and 19% is clearing fresh pages, which is more than SHA-256's 14%. More packs at once is untried, and would take more memory on both sides.

**The far bucket misses 0.8.** The delay adds 130 to 180 ms, which is four to six round trips: a file's tables, its first and last windows, and its last pack's PUT and read-back follow each other.
The target leaves room for four at most. They should cost the same for any size, and the file has only 200 MB.

**Migration gains 1.5 times, not 2,** which would be 2.45 seconds for each GB. The floor is from this machine's `measure codec`, with 31% of the bytes new. The profile is of a busy machine with AVX-512, where the whole cost 2.29.

| | Floor here | Share of the profile |
|---|---|---|
| SHA-256 | 0.63 | 28% |
| BLAKE3; the gear scan of new bytes | 0.31; 0.10 | 10%; 3% |
| Coding new chunks; decoding those that are read back | 0.26; 0.21 | 6%; 6% |
| Receiving | 0.12 | 9% |
| Reading back, and writing | 0.10 | 12% |
| Copies, SQLite, tasks and waking | 0 | 26% |
| | **1.73** | |

No function of ours in the last row has over 3%. The one large saving that we know of is the remembered read-back, which is ruled out.

## Frames that are stored as they came

The node decodes each frame, and takes its hash and checksum itself. A zstd frame could hide other bytes, so it is coded again. Coded numbers are kept. Their
sender can still choose a worse code tree, but not one that saves under a sixteenth. So two objects of one pack may differ in their bytes.

## The coder

The benchmark machine spent 0.16 of the main job's 2.6 seconds for each GB on coding, in SSSE3 kernels. Exponents lie in a few rows of their table, so `translate` now uses
a shuffle for each row. `split` does a block's loads before its stores, and `merge` is inlined. These are nanoseconds for each byte of bf16, in cache.

| | Coding | Decoding |
|---|---|---|
| A busy, newer processor with AVX-512 turned off: before | 0.51 | 0.14 |
| After | 0.32 | 0.13 |
| The quiet machine: before | 1.30 | 0.76 |
| A first version, whose `split` mixed loads and stores | **1.85** | 0.73 |

That first version had gained a third on the newer processor. We suspect that the quiet one lets no load pass a store whose address is unknown.
The last version codes in 0.86 and 0.90 there, and decodes in 0.30 and 0.32. Those two runs were on other instances than the table's, so the gain is only likely.
`020d30f` had 2.2 and 0.98 just before one of them, but in a disturbed run.

## What lost

| Design | Figures | |
|---|---|---|
| [Two SHA-256 messages on a core](trials/two-sha256-messages-on-a-core.patch) | Pairs hash in 0.38 seconds for each GB instead of 0.63, and SHA-256 is 0.27 of the main job. So it could save 4% if every byte found a partner, and [a third did](written-bytes.md). | Written a second time, and never called. It is not worth a SHA-256 of our own. |
| [A gear scan in three scalar lanes](trials/gear-in-three-lanes.patch) | 0.336 ns a byte against the library's 0.380. On a newer processor 0.21 against 0.37, but 0.43 against 0.47 beside other work. | Under 1% of the main job. [We had been here before](chunking.md). |
| The kernels compiled for AVX2 | No difference. | |
| Remembering the checksum of stored bytes that once decoded, so that a read-back need not decode | Not built. Decoding read-backs is 0.07, and a chunk's first reuse would still need it. | |
