# Finding earlier chunks without an index

## The problem

The estate has 275 billion chunks, so there is no index of them. Yet a chain must be stored within
1.05 of exact deduplication, and a new client with an empty cache must send at most 1.15 times its
new chunks. The first chunk of a checkpoint is its header, which is always new.

Duplicates come in long stretches of a few earlier files. So the question is never "where is this
chunk?" but "which files does this one resemble?". Three small records answer it. Any may be lost.

| Record | Says | Written |
|---|---|---|
| hint | A sampled chunk is at this offset of these four files. | One chunk in 16 at the start of a file, thinning to Xet's one in 1,024 at 128 MiB. [A short file has more](short-shared-parts.md). |
| recent | The latest 128 files of a repository and 16 of an account, with their sizes. | With each file of 256 KiB or more. |
| expected | What the files that a client has just announced probably replace. | At `preupload`. |

Answers have since changed from real packs to [excerpts of files](excerpts.md). Hints and guesses have [changed too](popular-base.md).
The figures below are from before that.

## Whole files were never the trouble

We hold the bytes, so we can wait: 8 MiB are cut before any is placed, and their samples lead to
hints (`write/finder.rs`). The first measurement gave 1.000 to 1.003.

## Chunks were

A Xet client asks about a file's first chunk, and then about one new chunk in 1,024. It never goes
back. If the first answer does not hold the right file, it sends some 64 MiB before it asks again,
and we store them. Its packs cannot simply be thinned afterwards: it trusts them for 21 days.

The first design answered with the file at the same path, or else the newest of about that size.
That was exact along a chain, but 1.07 to 1.14 in all, because of one push: the first to a fork of
an *older* checkpoint. Making the benchmark harder showed two more such pushes. With the real
`hf_xet` 1.8.2, on four chains of 200 MB files:

| Worst push, sent over new chunks | Newest file only | With relatives |
|---|---|---|
| Along the chain | 1.000 | 1.000 |
| Its owner's fork of an older checkpoint | 1.00 to 3.03 | 1.000 |
| Another account's fork | 2.39 to 5.19 | 1.000 |
| Training resumed from an older checkpoint | 1.00 to 3.08 | 1.000 |
| **All chunk bytes kept, over exact deduplication** | **1.08 to 1.33** | **1.000** |
| Stored bytes over the same | 0.72 to 0.89 | 0.670 to 0.671 |

The first column is commit `e38dc91`, and the second `00379b0`.

**The choice: guess widely, because a wrong guess is cheap.** Listing a chunk takes 48 bytes, which
is 0.07% of sending it, and versions of one chain share most of their listing. So the first answer
also holds *relatives*: the repository's last 8 files of about that size. A repository with none is
probably a fork. It gets up to 32, from the repositories that last took such a file: three of its
account's, and three from anywhere that its uploader may read. Those are found by a hint on an
invented chunk that stands for the size, so there is no new record to collect.

**Long files come in instalments.** One answer used to describe the first 16 GiB of the
predecessors, after which the client had to stumble on a hint again. Now each question, whatever it
is about, brings the next 4 GiB. At 90% shared a client asks every 640 MiB, so the answers stay
ahead. When an answer is too long, the packs with the smallest share of offered chunks are left out;
before, it was those with the highest hashes. Both came from reading the code, not from a
measurement: a test shows the instalments at a small scale, but no chain of such files was run.

## Considered, and not built

| Idea | Why not |
|---|---|
| Deduplicate a client's packs again when its shard arrives | It saves nothing that is sent, and nothing that is stored until a collection. Then the client names chunks that have been swept, though nobody deleted anything, and its upload is refused. |
| Offer only the first 256 MiB of each relative | The client asks nothing while its chunks match, so it would lose the same 64 MiB a little later. |

## What it costs, and where it stops

- An answer reads up to 8 more roots and manifests, or 32 for a repository's first file, and the
  tables of their packs. Each file writes one more hint.
- The benchmark's hub is empty but for the chain. On a busy one the latest files of a size are often
  strangers, and a checkpoint more than 8 back is not guessed either. The loss is then what it was:
  about 64 MiB for one push, which is much of a 200 MB file and nothing beside a 20 GB one.
- A chunking client is never offered what it may not read. If it sends the chunks of someone else's
  private file, they are stored again, unless it happens to build the very same packs.

## Files that arrive together

A file gets its hints when it is finished, and clients send five to eight files at once. So a folder of
checkpoints was stored almost as if they had nothing in common. Imports [wait for each other](migration.md),
but a user cannot wait for a whole file of 200 GB.

They can wait for one pack. Within a node, the first upload to meet a sampled chunk says which of its packs will
hold it, and the others wait until that is stored (`store/src/write/concurrent_uploads.rs`). Whoever waits closes their own
pack first, so no two wait for each other. It costs no metadata, and one wait of ten seconds ends the following.

Five checkpoints of 300 MB, each sharing 75% with the last, in one commit of `huggingface_hub` 0.25:

| | MiB stored | Seconds |
|---|---|---|
| One at a time (one run) | 398 | 2.1 |
| Five at once, at 1a9b501 | 960, 960, 960 | 3.5, 4.5, 3.4 |
| Five at once, following | 509, 430, 498 | 2.4, 6.0, 3.5 |

The times are of debug builds on a busy machine. It does nothing for uploads through different nodes, for Xet
clients, which choose what to send, or while upload memory is short.
