# A base with a thousand fine-tunes

## The problem

The commonest upload on a model hub is a fine-tune of a public model, from someone who has pushed nothing before.
It found its base through a [hint](deduplication.md), and a hint kept the four newest files that hold its chunk. Four private
fine-tunes therefore hid the base from every chunk client, which is offered only what it may read. Four deleted ones hid it
from whole files too. And among unrelated files, the guess "the latest files of about this size" was no longer the base.

`tessera-lab measure popular-base` pushes a 32 MB fine-tune that has a new header and is 5% new. The figures are the bytes that it adds to the
store, over what it adds when the base is alone there. The target is 1.2, and 18 means that the whole file was stored again.

| The store also holds | Before: whole file | Before: `hf_xet`, `tessera push` | Now: all three |
|---|---|---|---|
| 10, 100 or 1,000 public fine-tunes | 1.00 | 1.00 | 1.00 |
| 10, 100 or 1,000 private ones | 1.00 | **18.05** | 1.00 |
| 10, 100 or 1,000 deleted ones | **18.05** | **18.05** | 1.00 |
| 1,000 unrelated files | 1.00 | 1.00 | 1.00 |
| 10,000 or 100,000 unrelated files | 1.00 | **18.05** | 1.00 |

The earlier code was not run at the largest sizes. The bytes that chunk clients sent followed the bytes stored, within 0.1%. With a base of
200 MB, 16 fine-tunes of each kind and 10,000 unrelated files also gave 1.00.

## Which files a hint keeps

| Option | Why not |
|---|---|
| More than four files | Any number is exceeded, and hints are half of all records. |
| The first file, for ever | It may be private or purged, and then nothing is found. |
| The four newest, and the oldest that still exists | A chunk client may not read the oldest. And if it is offered its own file only when that is the oldest, it learns whether a stranger had the bytes first. |
| **The four newest, the oldest, and the oldest public one** | Chosen. Only the server follows the oldest. |

These were not built. The two extra places are filled when a file has to make room, so a hint with four files or fewer costs no lookup
(`crates/store/src/hint_holders.rs`). An upload tries the oldest and the newest holder together: the first is probably its base, and the second may be a nearer ancestor.

## Guessing the base

A stock client asks about its first chunk, which is a new header, and then not for about 64 MiB. So the first answer has to guess. It now has two more sources.

- **Files of almost the same length.** A fine-tune differs from its base by a header, and few unrelated files are within 8 KiB of it.
- **Recent bases of about that size.** When a public file's hints mostly name one other public file, that one is noted as a base. This
  tells models of one architecture apart, which all have one length.

Our own client need not rely on guesses. Until it has found a relative, it asks about every chunk that has a hint, which is about 14 more
questions for a large file that is all new. `?exact=true` makes each of them one read of a hint.

## What we had wrong

The first version noted a base for private fine-tunes too, since a base is public anyway. But then anyone could publish some bytes, and see from
their offers whether a stranger had since uploaded those bytes in private. A test now compares the offers in the two cases.

## What it costs

Chains are stored as before: `measure dedup` gives at most 1.010 of exact for whole files on both sides, and 1.001 for chunk clients. `measure migration-dedup` gave
1.029 to 1.051 for forks and siblings before, and 1.007 to 1.051 after, in four runs each. A push makes the same metadata calls. A repository's first
file of a size makes one more commit, which takes a migrated file from 21.4 calls to 21.6.

## Where it stops

- **The first fine-tunes of a migration.** 100 or 1,000 migrated fine-tunes take 0.95 each. Ten take 0.94 in some runs and about 1.7 in the others, as they
  did before, and sixteen of 200 MB took 1.9. Our reading of a trace is this: if a fine-tune is copied before its base, all those that waited for it go on together, and each
  stores the part of the base that it had changed, unless that part has a sampled chunk.
- **A base that is private or gated** is offered only while it is among the four newest holders, or the account's latest files. Whole files always find it.
- **A base that was made public after it had to make room** is not offered until `tessera gc rebuild-hints` has run.
- **Among many public files of its exact length,** `hf_xet` is offered a base only if that is the oldest of them, or is one of the last four to get a public fine-tune.
- A stranger's private file that arrives *later* still takes one of the four places. Someone who holds the same bytes in four repositories can see that one of theirs has left.
