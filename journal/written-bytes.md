# What a written byte costs

## The problem

[The write path](writing.md) missed both of its targets: one stream at 0.7 of one core's SHA-256, and
migration at 0.3 of it for each core. This is where a migrating node with one core spent its time.

| | Over SHA-256's own time |
|---|---|
| SHA-256 | 1 |
| Copying packs into the kernel's cache | 0.62 |
| Searching for boundaries | 0.37 |
| Chunk hashes | 0.31 |
| Copying bodies out of the kernel | 0.25 |

Most of the rest was waking threads, encoding, and page faults.

## Designs for the hashing

All are in 0ba723c, where variables that begin with `X_` choose between them.

- **Stages.** SHA-256 on one thread, cutting on another. This is what we had.
- **Paired SHA-256.** Each round waits for the one before, so two files' rounds can share a core. A file that
  finds no free thread joins one that is being hashed.
- **One pass.** SHA-256, cutting and chunk hashes run on each piece while it is in the core's cache.
- **Guessed boundaries.** The predecessor says which chunk came next. If that many bytes have that hash, nothing
  needs searching. [The chunks stay exactly Xet's](chunking.md#guessing-boundaries).

A node with one core migrated 5 GB of the main job's estate, 16 jobs at once. These are MB for each processor
second. Variants alternated, on a machine so busy that a repeat can differ by a quarter. All wrote packs directly.

| | Runs | |
|---|---|---|
| Stages | 304, 331, 341 | Kept while there are threads to spare |
| Paired | 292, 319, 347 | Removed |
| Guessed | 313, 334, 340 | |
| Paired and guessed | 333, 332, 343 | |
| The same, in blocks of 4 MiB for fewer wake-ups | 333, 363, 335 | No clear gain |
| The same in 1 MiB, with freed memory kept for 10 s | 362, 460, 352 | Kept: half the page faults |
| One pass | 314, 357, 352; later 407, 345 | |
| **One pass and guessed** | later 379, 382, 444 | Kept |

To cancel the noise we also ran three nodes at once on the same core: stages 322, one pass 325, one pass and
guessed 350.

**We expected most from pairing.** Alone, two messages hash at 1,590 to 1,690 MB/s where one does 1,200 to 1,250,
and sixteen lanes of AVX-512 at 1,810 to 1,850. But in the node only about a third of the bytes found a partner,
and the gain was lost in the noise. It was also 300 lines, with a SHA-256 of our own.

**Guessing alone gained nothing,** though it removed two thirds of the search. The search had been fetching the
bytes from memory, and now the chunk hash waited for them instead. In one pass SHA-256 fetches them, and it is slow
enough not to notice. So the two designs pay only together.

One pass would slow a lone stream, so a file gets it only if it begins while more files are being cut than half
the node's cores. Only imports guess, because only they name their predecessor.

## Packs and the kernel's cache

`dd` wrote a gigabyte for 0.32 and 0.28 processor seconds with direct I/O, and for 2.67 and 0.80 without. With direct
I/O the node above went from 242 to 278 MB a processor second (one pair). Packs are synced as before.

**It has a cost that we did not foresee.** People pull the newest files, which are the ones just written. In the
main job the disk's reads rose from about 180 to about 255 MB/s, which we took for part of why
[more pulls were late at 56 Gb/s](migration-rate.md).

So we had a folder cache as many written bytes as were lately read from it (97cf18f), which in the main job is all
of them. Then we timed the two ways against each other, in turn on an idle machine, and **the cure was worse**.

| Pulls on time by the worse protocol; migration's share | Through the cache | Direct |
|---|---|---|
| At 48 Gb/s | 97.0, 95.6, 92.7%; 20.5, 17.8, 20.3% | 94.5, **99.1, 99.6%**; 19.1, **24.1, 23.6%** |
| At 56 Gb/s | 84.1, 89.6, 90.1%; 16.2, 21.8, 17.0% | 98.8, 89.5, 84.1%; 19.0, 19.0, 8.5% |

The runs are noisy, and both sides (881c864) still had the huge pages that [did make pulls late](sending.md). But only
direct writes passed at all, and they are the simpler code. The rule was taken out again.

## A lone stream

SHA-256 stood still whenever placing a window waited for a commit or a pack. It may now run 64 MiB ahead, while
three quarters of the spare memory is free. We have no clean measurement of that step by itself. Encoded chunks
also moved into the cache's arena, which had huge pages when these figures were taken.

`tessera-lab measure stream --size 3GB` on an idle machine with 32 threads, where SHA-256 does 1,590 MB/s. The two
commits alternated. Other work lies between them too: a push now reads back the chunks that it reuses, and
bodies are read in larger pieces.

| Over one core's SHA-256 | Target | Before (1a9b501) | After (adb6df7) | |
|---|---|---|---|---|
| Speed: pushed, all new | 0.7 | 0.49, 0.60, 0.60 | 0.76, 0.67, 0.68 | **missed** in two |
| pushed, 75% shared | 0.7 | 0.58, 0.64, 0.55 | 0.66, 0.66, 0.65 | **missed** |
| migrated, all new | 0.7 | 0.59, 0.58, 0.51 | 0.68, 0.65, 0.71 | **missed** in two |
| migrated, 75% shared | 0.7 | 0.60, 0.67, 0.52 | 0.89, 0.87, 0.89 | met |
| Speed per busy core: migrated, 75% shared | 0.3 | 0.243, 0.261, 0.219 | 0.297, 0.301, 0.300 | just reached |
| The same, by a node that has one core | 0.3 | 0.29, 0.29, 0.29 | 0.36, 0.36, 0.36 | met |

An all-new file at 0.7 writes 750 MB/s, and `dd` got 830 to 920 from a disk like this one. So we suspect the disk
there, and have not shown it. Next we would let pushes guess too, from the sources that the finder picks.

None of this was measured on S3, where direct I/O plays no part.

## What it cost elsewhere

One run each, before the last merge.

| | Before | After |
|---|---|---|
| `measure large-file`, peak MiB, whole file / Xet | 335 / 400 for 10 GB | 350 / 305 for 5 GB |
| `measure slow-uploads`: a quick upload alone, and among 2,000, in MB/s | 700, 420 after 30 s | 698, 473 after 15 s |
| The same, peak MiB | 1,436 | 1,311 |
| The estate of 5 GB, stored MiB | 1,116 | 1,116 |
| Its node's peak MiB | 499 to 529 | 559 |

The first three "before" figures are those of [the earlier entry](writing.md), and were not run again.
