# Files of their real size

## The problem

The main job's files are a thousandth of their size, which hides what a user waits for. A study timed real clients beside MinIO, with 30 ms to the bucket.
`aws s3 cp` took five times as long. A push of a tenth took as long as sending MinIO everything, and read the stored file twice. Small files took 2.6 times as long,
and an upload before the switch 2.5 times the legacy hub's time.

`tessera-lab measure real-size` repeats that study, and [the manual](../docs/performance.md#real-sizes) has its present figures. The figures here are single runs with 1 GB,
at a raised priority, on 32 cores under a load of 60 to 110. They show causes, and are too noisy to rank small changes.

## What the benchmark stands for

| Choice | Why |
|---|---|
| The link is a proxy with 2 MiB on its way in each direction of a connection. | It is the study's. A bucket that only sleeps before each answer would hide that one connection is slow. |
| Each own disk lies behind a proxy of 200 MB/s. | All of them share one device here, so "twice one disk" would otherwise mean nothing. Seeks are not modelled. The speed is counted in stored bytes, which is the stricter way. |
| The node's cache is 128 MiB, and the chunks in it are taken off its peak. | With the default, a test's file fits in the cache and a real one does not. This choice alone exposed the first fault below. |
| `tessera` is compared with s5cmd on MinIO. | That was MinIO's quickest client in the study. |

It replaced `far-bucket`, `large-file`, `large-push` and `own-push`. What it does not repeat is a push to Ceph, hf_transfer, and hf_xet 1.1.10.

## One reading for the hash and the inspection

A stated file must be hashed, and each chunk that it reuses must be read past every cache.

| Option | Outcome |
|---|---|
| Let the inspection fill the cache, and hash from there | It was so for files of up to 128 MiB. A longer one would need the two kept in step, and would still depend on the cache's size. |
| Hash what the inspection reads | Chosen, for every size. The file is read in steps of 4 MiB, up to 24 at once, whose memory is charged. A step is the old inspection of fewer chunks, so no check has changed. |

What an earlier attempt has hashed, or what has a known hash, is inspected as before. The push of a tenth now reads the stored file 0.99 times, besides the read-back of its new packs.
It took 2.5 and 3.1 s, against MinIO's 3.9 and 4.6 for everything. At 1 GB most of that is fixed: the hub can begin only when the first pack has arrived, and with a tenth changed
that pack spans 640 MB. Closing packs early would hide that second, but would make more packs for ever, and gains little on 10 GB. It was not built.

## Parts

[Fetching eight parts ahead](parts.md) had been counted in round trips, with parts of 1 MiB, and never timed. We expected it to be enough. It took 23.7 s against MinIO's 4.4.
Its streams read ahead into the cache, which lost their chunks, and each began with a download's small window.

| `aws s3 cp`, 1 GB | Seconds | Bytes fetched, for each one stored |
|---|---|---|
| Eight streams | 23.7, 23.4 | 2.27 |
| The same steps as above, across parts | 11.3, 7.2 | 1.97 |
| The same with a cache of 1 GiB, into which a part now puts its chunks | 5.9 | 1.08 |

What is left is each part's own time, since aws keeps only ten on their way. Of about 330 ms, the PUT takes 130 and its read-back 65, and hashing and packing take 80.
A third of the node's processor time is MD5: once for the client's ETag, and once for the bucket.

## Small files

We guessed at round trips for their chunks. But a push of 3,000 files took 10.6 s with 38 GETs. An embedded store on a bucket posts a notice there before it acknowledges
a root, so that [no clone of it](last-second.md) deletes the chunks. Each file waited for its own, eight at a time.

A shard now posts one, after its last root. Shards also grow to 512 files, and short files are verified 32 at a time. Together these took the push from 11.8 to 3.7 s.
Each file still costs two commits, for its root and its hint. A pull asked for 16 files at once, where s5cmd asks for 256. With 64 it took 2.1 and 2.8 s against 1.9 and 2.2, so it now asks for 128.

## Before the switch

`huggingface_hub` sends parts, and the gateway copied the whole file to the legacy hub only when the upload was completed.

| Option | Outcome |
|---|---|
| Ask for the file whole, as the legacy hub does up to 5 GB | That path already streams to both. But a broken connection would cost the whole file, and larger files would gain nothing. |
| Answer a part before it is stored | A part acknowledges nothing, so this is safe. But a gateway's crash would fail the upload at its end, where it now costs one part. |
| Smaller packs, so that less is left to store when a part ends | Four times as many pack records, for the clients that send most bytes. |
| Follow the parts' records from any gateway | It needs polling, and a way to tell the completing gateway. |
| Send on the parts that come to this gateway | Chosen. It begins with the second part, so a balancer that deals parts out wastes little. The last piece waits until those very parts have made a root. |

That took 1.36 and 1.64 times the legacy hub's time. The client still waits while each part's pack is synced and read back.

## Memory

A first push to the far bucket peaked at 797 MiB, of which 415 was the allocator's heap, which keeps freed pages for ten seconds. Ranges from S3 now go into the arena, which gave 710 to 751.
Then short stretches were given 8 steps at once, and a new pack's read-back 6 requests in place of 12.

| Peak MiB less the cached chunks, 2 GB to the far bucket | aws | `tessera push` | The node's processor seconds for the two cold downloads |
|---|---|---|---|
| As it is | 701 | 611 | 3.1 and 2.5 |
| With `MIMALLOC_PURGE_DELAY=0` | 412 | 489 | 4.0 and 3.3 |

So the rest of the miss is memory that has been freed. Giving it back at once meets the target, and cost downloads 30% more processor time in that one run, so it was not done.
Receiving bodies into the arena would probably do the same for nothing.

## On a quiet machine

`measure real-size --size 2GB --targets-only --downloads /dev/shm --check` has run once on 32 AMD EPYC cores that ran nothing else, and once before on Xeon cores that also ran the tests.
The machines differ, so the columns show no gain or loss of the code. The targets are with [the earlier figures](earlier-figures.md#real-clients-beside-minio).

| Over the time of MinIO, or of the legacy hub | `f1d5439f`, busy | `c808423f`, quiet |
|---|---|---|
| `aws s3 cp`, up | **1.53** | 1.197: 8.02 s against 6.70 |
| The same down, cold | 1.00 | 0.84: 5.75 s against 6.81 |
| `tessera`, a new file up and down | | 1.37 and 0.89 |
| A push with a tenth changed | **0.56** | **0.56**: 3.13 s against 5.61 |
| 3,000 small files, up | **1.25** | **1.79**: 2.95 s against 1.65 |
| The same down | **1.01** | 0.92: 1.31 s against 1.41 |
| `hf upload` before the switch | **1.46** | 1.287: 7.25 s against 5.64 |
| A cold pull from four disks, over one disk's speed | 2.6 | 2.3 |
| Peak MiB less the cached chunks, for a new large file | **515 to 701** | **565** by aws, **635** by `tessera`, and **525** on own disks |

## Small files again

A trace of the push showed four stages, one after another: 3,100 questions in four lanes, four packs, eight shards, and the commit. On a busy machine the packs took 0.6 s and the shards 1.4, and by then the cache had lost four fifths of their chunks.

The client now asks about 32 files of up to 1 MiB at once, and starts no threads for a file of one block. Each lane closes its pack after 256 files, and their shard goes as soon as the packs that it names have arrived.
In turn with the older build, on 32 cores under a load of 55, the push took 3.9, 3.7 and 2.1 s against 7.2, 7.0 and 2.8. The three changes were timed only together.
With 30 ms between the client and the hub, the questions alone would have taken 23 s, and now take 3. That is arithmetic.

Two other misses were looked at and left.

- **The push with a tenth changed** sends three full packs, each of which spans 640 MB of the file and takes a second to store. The hub can hash only what has arrived, so closing just the first ones early gains nothing.
  All would have to be halved. By the same arithmetic the fixed 1.6 s leaves a file of 10 GB at about a third of MinIO's time.
- **Memory.** After a push of 2 GB, the arena had 392 MiB resident, the allocator's heap 212 and the program 43. Four packs with their read-backs explain the arena, and fewer would slow the push.

## What is left

Two targets for speed are still missed, by 12 and 79%, and two more were met by 1% or less in that one run. [A later run](release-0.4-figures.md#real-sizes) had 10 GB. These are the next things to try.

- A part's PUT waits for the MD5 of its whole pack, and its read-back for the PUT. A cell with `checksum = "crc64nvme"` spares the first.
- A small file's root and hint could share their transactions with those of its neighbours.
- Small files by aws, git-lfs or `hf` without Xet take 2 to 11 times MinIO's time on a far bucket, for 200 files. Each has a pack and a notice of its own, and few go at once.
