# Taking over a bucket

## The problem

A real Gitea on MinIO could not be absorbed: Tessera could migrate only from a server with the Hub's API, and only by replacing that whole site. The least that such a site can
change is its bucket's address. A bucket has no commits, so nothing tells a worker cheaply what has changed, and a write that timed out may land at any later time.

## A frozen state, in place of one step

| Design | Verdict |
|---|---|
| Switch in one step, as a hub does: seal, list, catch up, switch | Rejected in its model ([trials/bucket-one-step](trials/bucket-one-step)). It broke in seven ways. Repaired, it might never switch a busy repository, and its seal lasts as long as a listing of all keys. |
| **Legacy, sealed, frozen, switched** | **Chosen** (`models/freeze.pml`). The seal waits only for the writes under way, so its length does not depend on the number of keys. The import comes after the freeze, when the bucket no longer changes. |

The price is that the way back closes at the freeze, before the import. So a worker freezes a repository only when its turn comes, and `--no-switch` copies without freezing.

The state is a record of its own (`Custody`), and not the catalog's `Authority` with `Seals`. A hub's seal falls back and a bucket's never does, and all of a hub's takeover
takes a repository that is not switched for one of its own. The rule sits in `keyspace`, where every read and write of a key passes. So the Hub API, which knows nothing of the
takeover, is refused exactly where it would be wrong. Orders, rates, waivers, leases, the plan's estimate and the reports are shared with the hub's takeover.

## Where the build left the first design

| First design | Built | Why |
|---|---|---|
| A prefix's record and the bucket's lie in different partitions, and every forward reads both. A worker closes the bucket, and then lists prefixes there and in the catalog. | The index of prefixes shares a partition with the bucket's stage, and an entry is made on condition of that stage. | A forward reads nothing of the bucket, and a prefix that comes after the closing is simply born switched (`models/prefixes.pml`). |
| A listing lays records over one page of the whole bucket. | The bucket's own listing is used until the first seal. From then on each repository is listed by itself. | A page with a delimiter can stand for a million repositories. The walk over the index was needed after the switch anyway (`models/listing.pml`). |
| Opening an upload is noted. | Our record of the upload is written first. | It does the same for the check of open uploads, and leaves no note that makes a key doubtful. |
| A refusal that comes after the freeze gets a 503. | The write is made here. | It changed nothing there. Passing the refusal on would be wrong (`BUG_REFUSED_AFTER_THE_FREEZE`). |
| A copy is a read and a write. | Within the legacy bucket it is forwarded as a copy, on condition of the ETag that was read. | A large one would not pass through us in 19 s. |

A copy of a key's bytes is that key's own record, marked so that readers take it for none. It counts its root as any key does, so collection, `check` and backups needed no change.
It is dropped only after `verify`, since an absence destroys nothing.

## Like files under hashes

Three small estates took 0.23 to 0.26 of their size when imported one file at a time, and 0.43 to 0.96 with 16 at once. Files that are stored together find none of each other's chunks, and
a hash does not say which are alike.

| Option | Verdict |
|---|---|
| One file at a time | It costs no space, and all the speed. |
| One at a time of each size | Not built. All shards of all models have the same few sizes. |
| The claims by which a hub's imports share chunks | Not built. They need the file's SHA-256 beforehand. |
| **A lease on the marks of up to eight windows of 64 KiB** | **Chosen.** Unlike files do not wait for each other, and no order has to be planned. It costs 8 small GETs and 2 commits for each file of 16 MiB or more. |

What the leases gain by themselves, with eight files that share 99%, in a debug build on a busy machine:

| Workers | Each file | Stored without them | With them |
|---|---|---|---|
| One | 12 MiB | 15.0 MB | 15.0 MB |
| Four, at 20 MB/s in all | 12 MiB | 15.0 MB | 15.0 MB |
| Four | 12 MiB | 27.4 MB | not run |
| Four | 48 MiB | 201 MB, in 26 s | 55.9 MB, in 30 s |

We expected a gain on one worker too. There is none, probably because a node's own uploads already wait for each other's chunks (`store/src/write/concurrent_uploads.rs`). The leases matter between workers,
so neither the scenario nor the benchmark, which have one, would notice their loss. The last two rows are single runs, and the times include filling the bucket.

## What testing found

The simulation at first caught only 6 of 11 planted bugs. Nearly all the rules about notes matter only when a forward lands after its sender has given up, and that was one call in hundreds.
With a bucket that applies four writes in ten late, and a reader who meets no fault, it catches nine.
The other two need a request to sleep through a whole takeover, which random stalls never give. The story `sleepers` halts a writer, a worker and a reader before one call each, and wakes them in any order.
It catches `BUG_INDEXED_THOUGH_CLOSED` at seed 115, and `BUG_NOTE_UNCONDITIONAL` at 1,592.

At seed 12,883 it found a real fault, which the logs of two torture runs showed too. If a key changed just as a worker imported it from our copy, the copy's root had gone, and that error counted as lasting.
The repository stayed frozen for ten minutes, or until the next order. Now the job is tried again at once, and 20,000 schedules pass.

With one attempt, the aws command fails against MinIO itself, in the request after an empty PUT, as it [once did against us](s3-bridge.md#a-surprise). So rclone and s5cmd write the old keys in that scenario.

A backup copies each partition at another moment, so the index can name a repository that the backup lacks, and a job can say that a frozen repository has switched. A restore mends both.

In a torture run without faults, on a machine at a load of over 100, 2 of 338 writes got no usable answer. That run kept no reasons. Now they are kept, and without faults each fails the run.
Four runs with 11,400 writes had none, and nor did two in which MinIO or a node was paused now and then. With one node stopped for 1.5 s of every 1.55, 2 of 396 got the 503 that says "the switch did not wait for the legacy bucket".
That is the price of a seal that waits only one second for a forward (`--seal-patience`), and most likely what the first run saw.

Two runs of the benchmark's 200,000 keys gave no figures. One was cut off by a time limit at about 80%, and one on MinIO was stopped, because the other had starved it of processor time.

## What Gitea needs

Holding a write for 30 s makes Gitea forget a push that it has acknowledged, so a seal waits one second, and whoever has waited that long freezes the repository. Gitea says that bytes are
wrong only by leaving out the last frame. So a forward keeps back its last piece until the body has ended well and its note is committed. A body of up to 1 MiB is not sent at all until then,
and so can carry its MD5.

## Listings that end early

The first design took one listing for proof. MinIO (2025-01-20) breaks that in four ways, each of which we measured on it:

| Asked | It answers |
|---|---|
| To go on after `ckpt/0500`, by `start-after` or by a token that a restart or a long pause has made it forget | It walks `ckpt-old/` too, counts those keys towards the page, and calls the short page the last. |
| To go on by a token that it remembers | From a snapshot: a third page showed a key that had been deleted, and lacked one that had been written. |
| For a delimiter other than `/`, where a common prefix has more keys than a page | With tokens that never lead past that prefix. We gave up after 200 pages. |
| For `run/`, while there is a key `run` | With nothing. Only a request that has the hidden key's name, or its inner folder's, shows it. |

| Option | Verdict |
|---|---|
| Pass MinIO's token on to clients | Rejected. Its pages are stale, and it helps no `start-after`, no listing of version 1, and none that meets a restart. Within one request or job, its tokens are used. |
| Compare the import's count with the survey's | Rejected. The survey comes before the freeze, when keys may still be deleted. |
| Two listings with the same digest | Rejected. Late forwards and waived lifecycle rules change a frozen bucket, and an open bucket's prefixes change all the time. |
| **Begin no request inside an inner folder, and confirm the end of a paged listing by such requests** | **Chosen** (`legacy/cursor.rs`). A start that lies `d` folders deep takes up to `2d + 1` requests, and so does each confirmation. |
| **List until two listings in a row show nothing new** | **Chosen** (`legacy/agreement.rs`), for the import, the index and `verify`. It also covers a first page that is cut. An import lists four times in place of two, and `verify` three times in place of once. |

We expected the random test against MinIO only to confirm the first fault. It found the third at once.

## Keys that no listing shows

A forwarded write now leaves a *trace* in the transaction that removes its note: a copy without bytes, which earlier releases read as they do any copy. It costs one more read. A dropped copy leaves a trace too,
since a slow deletion could otherwise remove the record of a later write. Sending copies through our own store would also have left a record, but large ones would not have fitted in 19 s.

MinIO stores a key as a folder, and its walk enters no folder that is a key. We looked for a way to list `run/model.bin` below a key `run`, on its release of 2025-01-20:

| Tried | Outcome |
|---|---|
| 1,920 listings: both versions, with metadata, and of versions; ten prefixes, four delimiters, three page sizes and four starts | None showed it. |
| The same after a PUT of the marker `run/` | Only a prefix with the key's first letter showed it. That is a write to the old bucket and a listing for every letter, for every key. |
| `find` on MinIO's disk | It shows every name. The guide has the command. |

MinIO's administrative API was not tried, since an application's key has no right to it.

## Fetching after the switch

The model had forbidden any import after the switch, but only because it let tombstones go at the switch. They really last until the bucket is detached, so the rule is now that.
A waiver is an order too, and at first it also fetched. Waiving one repository's direct writes would then have imported the next one's, so only a start does.

## Leads

| Lead | Outcome |
|---|---|
| A slow `verify` misses the keys that the import missed | Reproduced in the simulation (`BUG_VERIFY_LISTS_ONCE`), and fixed. |
| A pause of 16 minutes loses keys | Not run for its length. MinIO forgets an idle token, which is the case of the restart. |
| A failed `keep_copy` drops a PUT | The trace comes before the acknowledgement, so the copy no longer matters. The story `listings` fails any of its calls. |
| Any 404 to a HEAD, or about a setting, is an absence | [Fixed](bugs/proxys_404_is_taken_for_absence.md). A 400 about a setting still means that it is not in use, as servers that lack one answer so. |
| Repeated headers, and headers that are not UTF-8 | [Fixed](bugs/import_changes_headers.md). |
| An equal ETag proves that a vanished upload was completed | [Fixed](bugs/expired_upload_is_acknowledged.md), as far as user metadata tells them apart. |
| An encryption header turns the check of the MD5 off | Left. This MinIO's ETag under AES256 is the MD5, but we do not know that of every server. `verify` takes the MD5 itself, and compares the bytes if that is not the ETag. |
| Deleting absent keys makes repositories | [Fixed](bugs/absent_keys_make_repositories.md). |
| `Expires: 0` is dropped before the freeze | MinIO alone drops it too. |
| `migrate start` withdraws the release of an emptied bucket | Left, by reading. A server that answers is looked through again, and `direct-write` can be waived. |
| A write over a huge folder takes more than 19 s | Left, by reading. It gets a 503, and hides nothing. |
| An import for a waiting client drops tags | [Fixed](bugs/awaited_import_drops_tags.md). |
| A restore calls unswitched keys absent | [Fixed](bugs/restore_calls_unswitched_keys_absent.md). |
| A repository can take a prefix's name | Reproduced, and [fixed](bugs/repository_takes_a_prefixs_name.md). |
| A completion whose answer was lost applies again after the freeze | Reproduced, and [fixed](bugs/upload_is_completed_twice.md). |
| `tessera pull` of a busy bucket once exited with 3 | Reproduced, and [fixed](bugs/deletions_stop_a_buckets_listing.md). |
| After a part's second upload got a 503, neither ETag completes the upload | Reproduced, and [open](bugs/part_in_doubt_stops_its_completion.md). |
| `migrate status` says "0 switched" after a freeze | [Fixed](bugs/status_hides_the_freeze.md). |
| A hidden key that a read fetches is not judged for tags or KMS | [Fixed](bugs/hidden_key_loses_its_tags.md). |
| After the switch, a HEAD of an absent `run/x` needs MinIO if `run` exists | Kept. Only MinIO knows, and an error is not an absence. It ends when `verify` releases that server. |
| After a restore, an old URL gives a 200 that breaks off | [Fixed](bugs/restored_url_breaks_off.md). |
| The cluster's `takeover` act did too little at seed 931022 | Not reproduced. The runs that failed had loads of 118 to 212, and the act needs 3,000 operations in a fixed time. That points to starvation, but we did not trace them. |

## The recorder

The act `takeover` now ends with keys that listings miss. These are all its runs since, in debug builds but for f4b1c68b, on a busy machine:

| Seed | Build | Store | Outcome |
|---|---|---|---|
| 940022 | f4b1c68b | embedded | **Failed**, as it should: a listing left out 400 keys, and one key was lost. Its restart and its new prefixes seem to have lost none, so those two depend on timing. |
| 940022 | before c5cd88ad | embedded | **Failed**: two conditional PUTs got a 503 in place of a 412, because a trace counted as an effect. |
| 940022 | with that fixed | embedded | Passed, with 5,368 operations on keys |
| 931022 | the same | cluster | Passed, with 4,291 |

## What it costs

`tessera-lab measure bucket-takeover` ran once on one embedded node, on a busy machine with 32 cores. The checkpoints came from a real MinIO (`--minio`): three chains of eight, each of 200 MB
and sharing 90% with the one before. The 200,000 small keys came from another node, with both stores in memory, while eight clients read, overwrote and listed them.

| | Target | Measured |
|---|---|---|
| Space for imported checkpoints whose keys are hashes, as a multiple of the space for the same files pushed whole | 1.05 | 1.000 to 1.022 |
| The node's peak memory meanwhile, with a cache of 128 MiB | bounded | 290 to 379 MB |
| A request at p99, while 200,000 keys in one repository are imported and switched | 250 ms | 185 ms, against 62 ms beforehand. The slowest took 436 ms. |
| The same within a second of the freeze; of the switch | 250 ms | 221 ms; 46 ms |
| Small keys imported a second, by one worker | | 650 |
