# The S3 bridge

## The problem

A real site keeps its large files in a bucket, and a Gitea on MinIO could not use Tessera at all. The bridge had to serve stock S3 clients, share its files with chunk clients, and
leave room for taking over a legacy bucket.

## A bucket is a repository with keys in place of commits

| Option | Why not |
|---|---|
| Keys as paths of a commit's tree | Trees keep history, one branch serialises all writers, and they refuse keys such as `a/`, `a//b`, or `f` beside `f/g`, which real clients write. |
| A separate store, with its own routes for chunk clients | Rights, passes, tickets, quotas, deletion, `status` and backups would all be written twice. |
| A repository whose "tree" reads key records | Chosen. Every tree operation rests on two functions, so the Hub API needed a branch in each, and a commit of its own. |

`huggingface_hub` returns a cached file whenever the commit id is one that it knows. So every write of a key also rewrites one record, whose random id stands for the commit. That
write has no condition, so writers do not conflict over it. Its version also tells the deletion of a bucket that no key has come since it looked. The price is that writes have no order.

At first we judged by the clock whether a key was newer than a pinned id. That was wrong: a write that was under way when an id was given out has an earlier time, so one id showed two files.

| Cure | Verdict |
|---|---|
| A counter that every write raises | Not built. Only one write of a bucket could commit at a time. |
| Several counters, all in the id | Not built. Twenty bytes hold too few for the 256 writers of s5cmd. |
| Epochs that writers close, once a second | Not built. Reads would write nothing, but an id in the middle of an epoch must refuse all of that epoch's keys. |
| **Epochs that whoever needs an id closes** | **Chosen** (`models/key_epochs.pml`). S3's writers only require that the epoch is open, so they still do not conflict. |

The first read of `main` after a write now writes, which a right answer needs. It may use the reserve, since a full store must go on reading. A closing makes the writes under way
try again, so readers leave an epoch open for 100 ms. One doubt remains: after a restore, epochs are counted again, so an id from the lost time can come to be accepted.

For [a takeover](bucket-takeover.md), a bucket's record has a depth, a key's record holds the whole key and may be a tombstone, and ETags, times and headers are kept as given.

## A root counts its keys

The count is a record beside the root, written in the key's transaction (`models/roots.pml`). Purge tombstones were the obvious way to tell a restore that a file went on purpose. But they
never expire, and each return of a file writes a lasting object, which an empty `_SUCCESS` would do for ever. So a dropped root leaves a note that the collector logs and removes.

An upload by the Hub API counts as a key until its commit, and "already exists" is never said in a bucket. That alone leaked: clients upload an unchanged file, and then leave it out of their commit,
so deleting every key freed nothing. The collector now ends idle uploads of a file that a key has named. An upload of any other file stays, as in every repository.

One transaction has room for 48 keys, so a longer commit is made in steps. The first version took them in the order of their keys. A commit that moved 60 keys could then take a file's last
key in one step, and fail in the next. Deletions now come last, and a long commit that overwrites what it copies is refused.

A copy is a read and then a write. Onto itself, as rclone sets a time, that could bring back bytes over an acknowledged PUT, so there it is conditional on what it read.

## Holding a request

Measured with Gitea 1.25.5 and git-lfs 3.3: a write that was held for 25 s was safe. After 30 s, or two holds of 20 s that ended in 503, Gitea forgot a push that it had acknowledged.
Ending in 409 was safe. boto3 gives up after 2 s of 503s, so refusing at once is no good either. One timer therefore runs whenever the client is waiting for us, drops the work after 19 s,
and answers 409 unless a commit has been sent.

That timer also refused [work that was only slow](bugs/busy_cell_fails_every_s3_upload.md). These were weighed, and only the last was built:

| Option | Against it |
|---|---|
| Slow senders down to the cell's rate. | The rate is unknown until a write ends, and a part's pack can begin only after its last byte. |
| Send fewer packs at once, so that some end early. | One stuck write would hold up all others, and every push would pay. |
| Count the bytes of a PUT as they leave. | `object_store` does not show them. |
| Restart the timer at each sign of headway. | A transfer's sign is indirect: its cell answers a probe, and the bytes in flight explain its time at 2 MiB/s. |

Covering only writes was a wrong guess: s5cmd then still failed, after 52 s. Read-backs share the link too.
The other signs are a finished write or read-back, a piece of a copy's source, and a queue for memory that moves. None counts in the first 9 s, after a step has had to be repeated, or once a writer has hung up.
Gitea's 30 s do not depend on why we are slow, and a forgotten push is worse than a refused one. So the writes of its library, minio-go, keep the fixed timer.

## What `s3s` leaves to us

It takes half a framed body, or a double one, compares no MD5 or trailer, and buffered a 512 MiB frame whole. Gitea says that bytes are wrong only by leaving out the last frame. Reading its
source showed two more gaps: it accepts `x-amz-` headers that a signature does not cover, so a presigned PUT could be made a copy, and it never checks the date of a version 2 header.

It parses every option and would let a handler ignore any. So one table lists what each operation takes, and all else is refused before a handler runs.

## A surprise

The first run of the aws command passed, and took 60 s. It sends `Expect: 100-continue` with an empty file. hyper sends no `100` for an empty body, and the next request on that
connection hung until its timeout. Such an answer now closes its connection, and the tests allow that command no second attempt.

## Leads that were tried

Each fix has a test in `lab/scenarios/tests/s3/answers.py`, `refusals.py` or `forwarding.py`.

| Lead | Outcome |
|---|---|
| Opening an upload never says that it may have written | True. [Fixed with parts](bugs/part_is_replaced_though_nothing_changed.md). |
| A 304 has the wrong `Cache-Control` | True: it had `no-store`. It now has the object's, and its `Expires`. |
| `Expires: 0` and a malformed date get a 400 | True. [Fixed with other headers](bugs/put_refuses_ordinary_standard_headers.md). |
| A hash in a presigned URL's query is ignored | True. The body is now checked against it. |
| A presigned PUT that is signed over its body's hash gets a 403 | True by the source of `s3s`, which takes only `UNSIGNED-PAYLOAD` there. Left, since it would take a second checker of signatures. The hash can stand in the query or in a signed header. |
| Version 1 of listings leaves `Prefix` unescaped | True, and a control character there spoiled the XML. It is now escaped. |
| Near the quota, an object cannot be replaced by a smaller one | True. A PUT or a copy now has the room of the file that goes with its commit. Parts still count beside the object until they are completed. |
| A 304 states the length of an error's text | True. It now states none. |
| A PUT of purged bytes brings back their old keys | By reading, it does, as an upload brings back a purged file's paths in any repository. Left. |
| A revoked token's LFS part lands after the revocation | By reading, it does. But that upload is the token's own, and cannot be completed without rights. Left. |

## What it costs

`tessera-lab measure s3` ran three times on one embedded node, on a busy machine with 32 cores: twice as it is, and once with
`--size 2GB --versions 2`. Each checkpoint shares 90% with the one before.

| | Target | Measured |
|---|---|---|
| A checkpoint in 8 MiB parts: its space, as a multiple of that of the same file sent whole | 1.05 | 0.999 to 1.003 |
| The node's peak memory meanwhile, with a cache of 128 MiB | bounded | 579 to 607 MB for files of 500 MB; 613 to 634 MB for 2 GB |
| A whole read's processor time, as a multiple of that of a download by the Hub API | 1.2 | 0.96 to 1.03 |
| The same in ranges of 8 MiB | 1.2 | 1.09 to 1.14 |
