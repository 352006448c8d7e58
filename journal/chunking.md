# Chunking

## Why Xet's chunker

Stock clients cut and hash their files themselves, and we cannot change how. If the bridge or a
migration worker cut anywhere else, a checkpoint from an old client would share nothing with the
next one from a new client, and the whole migrated estate would be sent and stored again. So the
rule is theirs: a gear hash, a cut where its top 16 bits are zero, 8 to 128 KiB, keyed BLAKE3.
No other chunker was measured, because no result could have changed this.

Releases up to 1.1.9 cut slightly differently, so the store never insists on its own boundaries.

## Why not Xet's crate

`xet-data` has the chunker, but brings 185 packages and an HTTP client with it, and its authors say
that it is not meant to be used directly. The rule itself is a few lines. So the crate is a test oracle
(`lab/oracle`): boundaries and hashes must agree with it on any bytes, split into any inputs.

## Finding the boundaries

In the first profile of a push, cutting cost as much as SHA-256 (13% and 14% of all samples).
With the chunk hashes on the same thread, it and not SHA-256 set the speed of a stream.

Each step of the hash needs the one before. But the hash forgets all except the last 64 bytes, so
it can be rebuilt anywhere, and several stretches can be rolled side by side. These are the scans
alone, on 64 MiB of random bytes, on one core of a busy AMD EPYC (Zen 5) at which SHA-256 does
1,400 MB/s. Each figure is the median of 15 passes, and the three rounds alternated.

| Scan | MB/s | |
|---|---|---|
| A plain loop | 1,218, 1,423, 1,416 | |
| The `gearhash` crate's `next_match`: four lanes of AVX2. Xet's chunker calls this. | 1,537, 1,954, 2,130 | Kept, for processors without AVX-512 |
| Our first: four lanes in ordinary registers | 1,684, 1,715, 1,881 | Removed; it is in 0ad4a7f |
| Eight lanes of AVX-512 | 3,067, 2,327, 2,841 | |
| The same, prefetching the next 8 KiB | **5,110, 4,590, 4,988** | Kept |

**The wrong guess** was that our four lanes beat the library. They did not, here: both look up one
byte at a time, and that is the cost, whatever holds the hashes.

So `chunking/src/avx512.rs` looks up 64 bytes at a time. It splits the table's 256 words into eight
planes of 256 bytes. A plane fits in four registers, where two byte shuffles and a blend look it
up, and 24 more shuffles put the planes together again as words. It only says which 1 KiB holds
the first boundary; the library finds the place. A boundary that it missed would cost
deduplication and no data, and one test puts a boundary at each of 20,000 offsets.

The prefetch mattered as much as the shuffles. Eight streams 1 KiB apart are not a pattern that
the processor foresees.

`cargo run --release -p lab-oracle --example chunkers` compares the whole chunker with Xet's own. We
have run it only in the test profile, which has overflow checks in our code and none in theirs, and
on an overloaded machine. There ours cut at 2,055, 2,333 and 2,688 MB/s, and theirs at 1,197, 1,757 and
1,984. With chunk hashes they were level: 1,118, 1,156 and 1,470 against 897, 1,199 and 1,485. In the
node's own profile, cutting fell from 0.76 of SHA-256's time to 0.33.

## Guessing boundaries

Where a file follows its predecessor, the next chunk's length can be read from the predecessor's
table, and confirmed by the hash that is needed anyway. We first declined this, for two reasons that
turned out to have answers.

- *It would tie cutting to the finder, which runs a window behind.* A guess pins nothing, so cutting
  lists the predecessor's chunks for itself.
- *It would copy an old client's odd boundaries into every later version.* A root now says whether we
  cut it, and only such a file is followed. Where a chunk ends depends on its own bytes alone, so a
  right guess is exactly the chunk that a search would find.

The search fell from 10% of a migrating node's time to 3%. [That paid only with another change](written-bytes.md).
