# An error is not an absence, and nothing is destroyed at once

## The problem, and how we knew

A review of 0dca324 lost files in two ways, with no crash and no race.

- **Healing.** One chunk of a file rots, and its owner uploads the file again, as the runbook says. The repair reads the pack's
  object with `get_whole(..).unwrap_or_default()`. If S3 answers that one GET with a 404, an empty body, half a body or a long 503,
  the repair builds the pack from the uploaded file alone, and deletes the original. Another user's file, which shared the pack
  and was whole, is gone. A cell that answers 404 for a minute is enough, since `check` then tells the operator to upload.
- **Compaction.** A PUT had no checksum. One bit flipped on the way, the record moved to the damaged object, and the good one was deleted.

Two other cases destroyed the only copy through the same door: a restore that could not find a pack, after which collection deleted the
pack as a stray, and a move between engines that did the same.

Each has its own small fix. But they have one shape: some code came to a wrong conclusion, and a DELETE followed within milliseconds.
Three places deleted objects, and healing, storing again and compaction all reached one of them through `publish`.

## Why our checks missed it

- The models had no damage. An object was a boolean that a PUT set and a DELETE cleared, and healing was not modelled at all.
- The simulation delayed and dropped calls, but every answer that arrived was true. Nothing rotted in it, so healing never ran.
- The tests of healing damaged a file on a local disk, and then let the repair run without any fault. They tested one fault at a time,
  and a repair runs precisely when something else is already wrong.
- A helper called `or_nothing` turned "not found" into empty bytes, with a comment that made it sound like a decision. It was harmless
  where an empty object only raised a flag. The repair did the same thing where it decided what to keep.

## What we chose

1. **One function deletes,** `Store::delete`. The handle that everyone else gets is `Objects<NoDeleting>`, which has no such method.
2. **A trash.** The transaction that moves or deletes a record also writes an entry for the old object, and a stray gets one when it is found.
3. **Three conditions before a DELETE.** The grace is over. The pack's record has every chunk that the latest mark found in use.
   All of that record's chunks have just been read from the object that it names. The last two hold with `--grace 0s` too.
4. **A repair gathers, and never assumes.** It takes chunks from the pack's object, from its other objects and from the uploaded file.
   It may leave a chunk out only if three reads of full length all showed that chunk to be damaged.
5. **A replacement is read back** before the record moves.
6. **`check` repairs from the trash,** with the same code as healing.

## What else we weighed

| Question | Option | Why not |
|---|---|---|
| Where is the trash? | Move the object under a `trash/` prefix. | S3 has no rename. A copy and a DELETE are two more chances to lose it. |
| | Rely on the bucket's versioning. | The directory has none, and `check` could not use it on every server. |
| | No records: take an unnamed object's age from the listing. | That is when it was written, and a year-old object may have been replaced a second ago. |
| How does `check` take an object back? | Point the record at it. | Its DELETE may be on its way. `BUG_LINK_IN_PLACE` in `gc.pml` shows the loss. A copy costs one PUT, and can join chunks from several objects. |
| How is a second deleter prevented? | A lint that forbids the method. | Any caller can switch a lint off. |
| Does a swept pack wait a second grace? | Yes. | It has waited already, and two marks a grace apart found it unused. Its entry is dated from its condemnation. |
| Does the loser of a race to store one pack wait? | Yes. | Eight uploads of one file at once could hold eight copies for three weeks. The writer cancels its own intent by version, which proves that no record ever named the object. |
| Is a 404 damage? | Ask the cell for an object that must exist, and call it an outage if that fails too. | It misses one lost shard of a bucket's index, so the other rules are needed anyway. We made the mark harmless, and each collection looks at it again. |

## The checksum

| Header | Verified by | One core computes |
|---|---|---|
| `Content-MD5` | Every S3 server that we know of | 0.72 GB/s (`openssl speed`) |
| A signed SHA-256 of the body | Most. The server then hashes every byte a second time. | 1.65 GB/s |
| `x-amz-checksum-crc64nvme` | Amazon and newer servers. An older one ignores it without a word. | Not measured alone |

We pushed 256 MiB of new, incompressible bytes to a debug build, three times with each setting, on a busy machine. The node used 4.95, 5.25 and 5.29 processor
seconds for each GB with MD5, and 3.46, 3.39 and 3.65 with CRC-64. So MD5 costs about 1.7 s for each GB that is *stored*, and nothing for bytes that deduplicate.
It is the default all the same, because a checksum that the server ignores looks exactly like one that it verifies. `checksum = "crc64nvme"` is there for those who know
their server. The MD5 is computed before the request takes one of the cell's write slots, and off the threads that serve requests.

We also weighed comparing our MD5 with the reply's ETag, which could be computed while the body is sent. But an ETag is not an MD5 in an encrypted bucket.

The directory bucket has nobody to verify a checksum. It checks the file's length, and its replacements are read back like any other.

## What it costs

- A compaction reads its new object twice more, once before the record moves and once before the old object goes.
- The survivors of a compaction are stored twice for one grace, and its dead chunks stay for two.
- A swept pack costs one more read and one more commit in the metadata store.
- An ordinary push pays for the checksum, and makes no more round trips. A read pays nothing.

## What we had wrong

- We thought that the safety argument of collection covered every DELETE. It proves that nothing is deleted which a record names. It says
  nothing about whether the record was moved for a good reason.
- Our first version of the repair declined to rewrite a pack when it had found no new chunk. That would have left a pack whose table alone
  was damaged broken for good.
- We took the runbooks for true. A test now follows each, and two of them failed at first. `tessera status` did not say which cell was
  failing. With etcd down it printed one error, and not the count of partitions that the runbook promises.

## What is left

The mark must read every manifest. While a cell that holds one cannot be read at all, nothing is swept in any cell, because nobody knows which chunks that
file needs. A cell that only refuses writes, or holds no manifests, stops nothing.

A new pack that replaces nothing is not read back. If a store acknowledges it and then damages it, the scrub is the first to know.
