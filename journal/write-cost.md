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
| The client sends SHA-256 states, and stretches are checked side by side | Not built. It is the next step. |

Only our own client gains. hf_xet states no term before its shard, so its files are still hashed afterwards.

**The target of 0.7 is missed.** With the store in memory the push reached 0.56 and 0.58, so the disk is a small part. The node's hash is one stream too. It starts a pack
behind the client's, and stands still between requests, so we expect no more than about 0.65 from this design.

**The far bucket's 0.8 is missed narrowly,** at 0.77. A file's tables, its last window, and its last pack's PUT and read-back follow each other. They cost the same for any size, and the file had only 200 MB.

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
**The last version has not been timed there.**

## What lost

| Design | Figures | |
|---|---|---|
| [Two SHA-256 messages on a core](trials/two-sha256-messages-on-a-core.patch) | Pairs hash in 0.38 seconds for each GB instead of 0.63, and SHA-256 is 0.27 of the main job. So it could save 4% if every byte found a partner, and [a third did](written-bytes.md). | Written a second time, and never called. It is not worth a SHA-256 of our own. |
| [A gear scan in three scalar lanes](trials/gear-in-three-lanes.patch) | 0.336 ns a byte against the library's 0.380. On a newer processor 0.21 against 0.37, but 0.43 against 0.47 beside other work. | Under 1% of the main job. [We had been here before](chunking.md). |
| The kernels compiled for AVX2 | No difference. | |
| Remembering the checksum of stored bytes that once decoded, so that a read-back need not decode | Not built. Decoding read-backs is 0.07, and a chunk's first reuse would still need it. | |
