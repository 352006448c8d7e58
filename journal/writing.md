# Writing: speed, memory and priority

Pushes and migration are a third of the main job's bytes, and each written byte costs several times
what a read one does. Three things were asked of the write path: one stream at 0.7 of one core's
SHA-256, 10 GB in 512 MiB, and no delay to pulls.

Unless it says otherwise, a timing here is from an idle virtual machine with 32 threads of an AMD
EPYC, on which SHA-256 does 1,590 MB/s. Builds had no link-time optimisation. Variants alternated,
and every run is listed.

## The pipeline

```text
blocks of 1 MiB --+-> SHA-256
                  +-> cut and hash -> a window of 8 MiB: find, encode -> a pack fills -> two are stored at once
```

SHA-256 cannot be split, so it has a stage to itself and every other stage must be quicker.

**Our first figure was wrong.** It was 0.53, but its SHA-256 time included generating the data.
Measured properly (`tessera-lab measure stream`), it was 0.42. The profile showed why:

- Cutting and hashing together were slower than SHA-256. [A new scan](chunking.md) fixed that.
- Each pack was copied into one buffer before it was stored, and the stream stood still meanwhile.
  Now an object is a list of parts, which go to `writev` or to S3 as they are.
- The queues were half a window long, so the body stopped whenever a window was placed.

| 1.5 GB, over one core's SHA-256 | Before (0ad4a7f) | After (90a9d69) |
|---|---|---|
| Speed: pushed, all new | 0.24, 0.42, 0.43 | 0.55, 0.67, 0.58 |
| pushed, 75% shared | 0.41, 0.48, 0.49 | 0.54, 0.65, 0.63 |
| migrated, all new | 0.38, 0.41, 0.41 | 0.58, 0.67, 0.60 |
| migrated, 75% shared | 0.44, 0.47, 0.49 | 0.62, 0.67, 0.64 |
| Speed per busy core: migrated, 75% shared | 0.21, 0.22, 0.23 | 0.25, 0.26, 0.25 |

We then guessed that the rest went in waking SHA-256's thread between blocks, and let it take them
from its queue itself. We also stored two packs at once instead of three, to save memory. This is
the result (b7f42d3), on another such machine and with 4 GB files. It is no better.

| Over one core's SHA-256 | Target | Measured |
|---|---|---|
| Speed: pushed, all new | 0.7 | **0.45, 0.56, 0.55** |
| pushed, 75% shared | 0.7 | **0.57, 0.56, 0.55** |
| migrated, all new | 0.7 | **0.58, 0.56, 0.60** |
| migrated, 75% shared | 0.7 | **0.64, 0.58, 0.64** |
| Speed per busy core: migrated, 75% shared | 0.3 | **0.25, 0.23, 0.25** |
| The same, by a node that has one core | 0.3 | **0.29, 0.25, 0.30** |

**Both targets are missed**, by about a fifth and a sixth. In a migrating node's profile, taken on a
busy machine, SHA-256 is 29% of the time, cutting 10%, chunk hashes 9% and encoding about 8%. Most
of the rest is the kernel: receiving, copying packs into its cache, and waking threads. That share
also means that SHA-256 runs well below its best pass while the other stages run. Prefetching for
it changed nothing, so we suspect threads that share a core; we have not shown it.

[A later entry](written-bytes.md) takes up both misses.

## Memory: a slow sender must cost others nothing

An upload used to wait for 36 MiB, and a client's pack for twice its size, and each kept that for as
long as its sender liked. So 76 slow uploads stopped every other one, and the migration too. In
`measure slow-uploads`, the connections of the waiting ones failed.

| Design | Outcome |
|---|---|
| Reserve less: 10 MiB, and store small packs when short | Begun and dropped. It moves the wall to 400 uploads, and small packs stay for ever. A client's pack cannot be cut short at all. |
| Charge bytes as they arrive, and wait when short | Not built. Half-filled packs can take everything, and then wait for each other. |
| **Charge bytes as they arrive, and fill packs on disk when short** | Kept |

The rule is that **nobody waits for memory that a sender can keep** (`write/memory.rs`). Memory that
is held while a sender takes its time is only ever taken if it is free. Without it, a window is
placed early and a pack fills in a nameless file, with a checksum. Uploads do wait for two smaller
pools, but those are held only while our own engines work. Such a wait is plain TCP back-pressure,
which old clients survive where they would not survive a refusal. Once an eighth of the spare memory
is in use, senders below 1 MiB/s give theirs up unasked.

With 2,000 uploads at 100 kB/s each, on six cores of a busy machine, a quick upload ran at 420 MB/s
against 700 alone, and the node peaked at 1,436 MiB of its 4 GiB (one run).

hf_xet sends up to 64 packs at once. Four of one upload fill in memory; the others wait up to 10 s
for a turn, and then fill on disk.

It costs this: under pressure, new bytes are written twice, windows are shorter and so find a little
less, and each open upload may take 64 MiB of the node's disk. Together they may take `upload_disk`, and beyond that one is told to
try again. These are outside the budget: a
connection's buffers and the batch that it is decoding (about 1 MiB); the places of chunks that an
upload knows (up to 40 MiB, past 32 GiB of file); and the queues of imports when memory is short
(some 30 MiB for each job).

## Memory: the allocator held more than we did

We had blamed the copies of packs for the 699 and 799 MiB. With them gone, real hf_xet still took
the node to 3 GiB. The allocator gives each thread a 4 MiB page for each size of chunk, there were
hundreds of threads, and huge pages made all of it resident.

| Peak MiB after 2 GB up, and then down, with hf_xet; one run each | Up | Down |
|---|---|---|
| mimalloc as it comes | 767 | 3,176 |
| The same, with purges delayed by 20 s | 787 | 3,105 |
| Chunks decoded on the serving threads | 628 | 1,613 |
| The same with jemalloc | 294 | 294 |
| mimalloc, no huge pages, 16 blocking threads | 428 | 512 |

jemalloc was smallest, but served downloads at half the bytes per processor second (246 MB against
541). So the node keeps mimalloc, declines huge pages, and has at most 64 blocking threads.
Declining them is not free: the main job at 8 Gb/s took 2.59, 2.25 and 2.41 cores, against 2.59, 2.12
and 2.24 with them. Delaying purges did not clearly win that back (2.60, 2.20, 2.33).

That is not enough on a machine with many cores, because the serving and background threads still
have their pages. mimalloc can be built without its 4 MiB pages, by
`CFLAGS=-DMI_ENABLE_LARGE_PAGES=0`. This is `measure large-file`: the peak in MiB after 10 GB up, and
then down, on 26 busy cores with a cache of 16 MiB, one run each. The target is 512.

| Client | With those pages | Without |
|---|---|---|
| The laboratory's, whole files | 429, 455 | 335, 335 |
| The laboratory's, Xet | 437, **551** | 400, 400 |
| huggingface_hub 0.25.2 with hf_transfer | 439, **674** | 333, 402 |
| hf_xet 1.8.2, high-performance mode | 369, **655** | 271, 403 |
| hf_xet 1.1.10, the same | 376, **938** | 248, **672** |

The first column also had three packs in flight, not two. We never offer multipart, so hf_transfer
uploads with one PUT and only downloads in parallel. The flag's cost did not show in three pairs of
main jobs on a busy machine. With a cache of 1 GiB it saved nothing: a 3 GB file took the node to
1,670 MiB either way, which is some 650 besides the cache.

`.cargo/config.toml` sets the flag, unless `CFLAGS` is set already.

## Priority

Hashing and encoding used to run on as many threads as there was work, as equals of the threads that
serve pulls. Now they have one thread for each core, at a niceness that is a setting. Collection and
verification run there too.

The main job at 6 Gb/s for 15 s, on a node with two cores. The three seeds are across; the first
overloads the node. Each cell has the share on time and the p99 in ms, each from the worse protocol.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Unbounded threads | 66%, 2,732 | 97.9%, 482 | 95.3%, 912 |
| A thread a core | 70%, 3,005 | 98.9%, 447 | 96.3%, 956 |
| **The same, niceness 5** | 74%, 3,097 | 100%, 288 | 100%, 306 |
| The same, niceness 19 | 86%, 1,546 | 99.6%, 239 | 99.7%, 223 |

And on a node with one core, at 2.5 Gb/s, with other seeds. Each protocol has only about 120 pulls.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Unbounded threads | 93.3%, 908 | 89.8%, 987 | 96.7%, 616 |
| **A thread a core, niceness 5** | 98.1%, 325 | 99.2%, 595 | 98.4%, 402 |
| The same, niceness 19 | 100%, 247 | 100%, 248 | 99.2%, 258 |

We expected the bound to matter most. The priority does. Migration kept its share in every run (21 to
27% of the reads, and the same in each column), and the slowest push took up to half as long again.

The default is 5 and not 19, because niceness also gives way to every other program on the machine: at
19, one busy neighbour leaves uploads 1.5% of a core. On a machine that runs nothing else, set 19.

What does not give way: receiving bodies, writing packs, and decoding a stated file to check its
SHA-256, which shares the read path.
