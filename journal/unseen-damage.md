# Deduplicating against damage that nobody has found

Flip a bit in a pack, and upload the next checkpoint. The upload had the right bytes in its hands, threw them
away because a table said that we had them, and was acknowledged. It then read as an error. That breaks
**saved**, and the sender may well have deleted their copy. We first [wrote it down as a limit](review.md),
guessing that reading back would be too dear.

## The options

| | Catches | Why not |
|---|---|---|
| The scrub alone | Damage older than its interval, and newer by luck | This was the bug. |
| Read back packs that nobody has verified lately | Damage older than "lately" | The promise would rest on a clock, and the pack most likely to be reused is the one just written. Not built. |
| Read the whole file back before the root is made | All | The bytes are gone by then, so it can only refuse. And git-lfs waits 30 s after the last byte. Not built. |
| **Read back each window's reused chunks, as they go by** | All | Chosen. |

Every way of being acknowledged without storing bytes needed its own case (`store/src/read/inspect.rs`):

- **A whole file** stores again whatever does not read back, and succeeds. The damage is recorded only once the
  file is secured, because nothing may rely on a damaged pack, and its earlier windows may rely on the sound part.
- **A pack that we already have** is read back, and replaced if it fails.
- **A Xet file** names chunks that it never sent. It is refused, and its next attempt sends them. Its SHA-256
  was being computed from our own chunks already, but from the cache, which hid the damage.
- **"Already exists"** reads the file back. If that takes over 20 s, the client is asked for the bytes.

Imports were exempt at first, [which was a bug](bugs/import_inherits_unseen_damage.md).
[So were forks](bugs/copy_inherits_unseen_damage.md). A client that sees its file's hash on the branch sends nothing.

## What it costs

Measured at 0290ec6 on six cores, with the setting off and on alternately. Other work shared the machine's
memory and caches, and the packs were probably in the page cache.

| | Off | On |
|---|---|---|
| One push of 800 MB, 75% shared: speed over SHA-256's | 0.53, 0.50, 0.48 | 0.65, 0.48, 0.44 |
| The same, for each busy core | 0.198, 0.193, 0.179 | 0.211, 0.169, 0.156 |
| The main job at 8 Gb/s, three seeds: the node's busy cores | 2.57, 2.63, 2.69 | 2.83, 2.67, 3.01 |
| Its pulls on time | all | all |

A push takes about 15% more processor time in the two worse pairs. Pushes are a tenth of the reads, so that
should be 2 or 3% of the main job. We measured 2, 10 and 12%, and cannot say how much of the rest is noise.

The embedded store pays it, because it has one copy and nothing beneath it that repairs. On S3 it was off by
default at first, since the object store has replicas and checksums of its own there. That
[broke the promise too](bugs/s3_acknowledges_unreadable_reuse.md), so now it is on everywhere.
