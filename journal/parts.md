# Uploads in parts

## The problem

boto3 sends a file as parts of 8 MiB, ten at a time, and a load balancer spreads them over gateways. Three things make that hard.

- A root needs the file's SHA-256, which is sequential. Gitea forgets an acknowledged push if a request is held for 30 s, so completing cannot read the file again.
- A part does not say where in its file it lies, how long that file is, or what it resembles.
- Parts do not end where chunks do. The target was 1.05 times the space of the same checkpoint sent whole.

## The hash

| Option | Outcome |
|---|---|
| Read the file back at the end | About a second for each GB. Ruled out. |
| Keep the upload's pipeline in one node's memory | Needs sticky sessions, and a part must be durable when it is acknowledged. |
| Save the hasher's state with each part | Chosen. |

A part whose predecessor is hashed when it begins is hashed as it streams in. That is every part of Gitea's, and the test counts no byte read. Otherwise
the part is read back once its turn comes, while later ones arrive. If that falls 512 MiB behind, senders wait up to 5 s each.

A saved state carries a hash of the ids of the parts that it has seen. So a part that is sent twice, or left out at the end, needs no invalidation and no
lock: the completion just finds that the chain does not match, and hashes from there (`models/parts.pml`).

If the first part of a huge file comes last, all the hashing is left to the end. Refusing after 20 s would make boto3 abort the upload, so after 10 s the answer
begins and is kept alive, as S3's is. Parts that came in order never take that way.

### Fetching ahead

At first the parts were read back strictly one after another. With 30 ms to the bucket, `aws s3 cp` of 2.16 GB took 34 s, against 6.5 s straight to MinIO.

| Option | Outcome |
|---|---|
| Hold a part's bytes until its turn comes | Spares the read, but only if one node gets all the parts. One slow part would hold the memory of all after it. Not built. |
| Put new parts into the cache | The same limit, and uploads would evict what pulls need. Not built. |
| Open the next parts' streams while one is hashed | Chosen. It needs no new memory but a batch for each stream, and every byte still passes the read path's checks. |

Eight streams are open at once. A stream fetches its first 8 MiB into the cache, within the share that any stream gets. Looking only at records without a state would
miss the parts after one that was sent twice, whose states are stale. The chain of ids tells those too, before anything is hashed.

These are round trips to the bucket, in virtual time, from the last part's start to the hash. There are 32 parts of 1 MiB, and the node's caches are empty (`far_parts.rs`).

| The first part | One at a time | Eight at a time |
|---|---|---|
| Comes last | 65 | 9 |
| Comes again | 63 | 9 |
| Never comes | 64 | 9 |

The bytes fetched are the same. The test first gave 15 to 43, and the cell's congestion window was suspected. But the virtual clock was running on while real
threads hashed. In a simulation, which hashes in place, the count is always the same.
Timed beside MinIO, it was still five times as slow, and [the streams were replaced](real-size.md#parts).

## Finding earlier chunks

A part's offset is guessed from its number and its nearest stored neighbour's size. It inherits that neighbour's sources. The first parts have no neighbour, and hints
thin out to one in 64 MB, so they compare their chunks with the same offset of the repository's and the account's recent files, by tables alone. That finds the right one
of several shards, and works when keys are hashes. Guessing by the key's last component was not built, since it does neither for Gitea.

## Seams

Six checkpoints of 300 MB, sent by boto3. Each figure is what a checkpoint added, over what it added when all were sent whole. One run of each.

| Chain | A chunk ends with each part | With overhangs |
|---|---|---|
| The first checkpoint | 1.000 | 1.000 |
| 90% shared, frozen or scattered, all in parts | 1.000 | 1.000 |
| The same, after a predecessor that came whole | 1.114 to 1.130 | 1.000 |
| 90% shared and shifted, all in parts | 1.116 to 1.173 | 0.999 to 1.007 |
| 75% shared and shifted, all in parts | 1.046 to 1.069 | 1.001 to 1.015 |

The first version let a chunk end with each part. A seam then costs about 1.3% of the file, which looked harmless, and the whole chains did stay within 1.05. But a
checkpoint that shares 90% pays that out of its own 10%.

Cutting every seam again at the end is done only for [the Hub API's shorter files](bugs/whole_upload_exceeds_the_edge.md), whose parts are long. Each part's two fragments must be durable first, so they become garbage that waits out three weeks of
grace, and the chains that were at 1.000 would rise to 1.13 until then. Completing 10,000 parts would also make 20,000 reads.

What was built stores no fragment that a predecessor already holds. A short unknown run beside a known chunk is compared with what lies there in the source. If it matches, the part
lists the source's chunk, overhang and all. At the end, two neighbours that overhang into one chunk list it once. Only where an edit touches a seam does the completion read
and store a remnant. The same comparison finds the fragments that the predecessor's own seams left, which was the other half of the 1.17.

## What is left

- A file that is sent whole after a predecessor in parts does not get that comparison, and pays once for the predecessor's seams. That was not measured.
- A last part of a few chunks may hold no known one, and is then stored anew.
- Bytes that repeat within one file, in different parts, are found only if those parts are in flight together on one node.
- Each part has a pack of its own, so a file has eight times as many objects as if it had come whole.
