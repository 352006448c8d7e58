# What a push waits for

## The problem

A push in the main job should meet twice a pull's deadline in 95% of cases. For a checkpoint of 2 MB that is 264 ms.
On separate machines, with a round trip of 3 ms and commits of 10 to 30 ms, only 38 to 52% of whole-file pushes and
18 to 24% of Xet pushes did. Most of their time went on metadata calls that followed one another.
[An earlier count](metadata-calls.md) had found 86 calls for a push and 51 for a migrated file. The targets are 25 and 20.

Timings on a shared machine vary too much to show what one call costs. So `tessera-lab measure metadata-calls` runs the
real code in the simulation, where a read takes 4 ms, a commit 20, a PUT 60, a GET or a request to the legacy hub 10,
and bytes take no time. Each push goes to a node with empty caches. `--list` prints every call.

## What changed

| Before | Now | What it costs |
|---|---|---|
| The root's transaction came after a new pin and a new check of every pack. | It requires that the upload's earlier pins still have their versions, and checks only the other packs. | A node remembers what each upload has checked (`store/src/checked_pins.rs`). |
| A new pack was pinned, looked up and announced in three steps. | The pin and the intent are written at once, the intent on condition that the pack has no record. | One more case in `models/gc.pml`. |
| Every sampled chunk got a hint. | Only those that the repository did not have get one. | Whoever follows a hint also looks at the newest files of that repository. |
| Dropping the pins and noting the recent file were commits of their own. | Both are part of the root's transaction. | |
| Records of one partition were read one after another. | They are read in one call. | |
| Before the switch, a Xet upload was hashed, and then read again for the legacy hub. | Both happen at once. The hub gets the last piece only once the file has a root. | A shard with a false hash sends the hub an upload that is then broken off. It is charged to [the account's allowance](copy-allowance.md). |

The last change applies only to a shard of one file. In a shard of several, no root is made until all are checked, so
the first file's connection would stand idle for that long.

## The result

Means over checkpoints of 2 to 120 MB. The earlier count was of a running cluster, so the two are only roughly comparable.

| | Metadata calls | Of those, commits | Waiting for calls, ms |
|---|---|---|---|
| A whole-file push, after the switch | 26.9 | 9.5 | 223 |
| A Xet push, after the switch | 32.1 | 9.5 | 250 |
| A whole-file push, before the switch | 34.9 | 9.5 | 285 |
| A Xet push, before the switch | 39.1 | 9.5 | 298 |
| A migrated file | 21.1 | 11.5 | |
| The same, with its share of jobs and history | 40.3 | 15.8 | |

**Both targets for calls are missed,** by 2 to 14 calls for a push and by one for a migrated file.

The smallest push to a switched repository still waits for five commits in a row, and one PUT: the pin of the packs that it
reuses, the intent of its new pack, that pack's record, the root, and the branch. That is 160 ms of its 218. Each rests on
the one before, so to remove another we would have to change a safety rule, for instance by writing an object before its
intent has landed. We did not try that. With these latencies the smallest pushes have about 45 ms left for their bytes after
the switch, and none before it.

## Fewer trips in a row

On the reference cluster a round trip takes 20 to 40 ms, and 11 to 31% of pushes were on time. **The simulation had hidden a part of the chain.** It reads no reused chunk back, has one cell, and
does not ask whether a commit changes anything, as `huggingface_hub` has a gateway do. So we counted with that client, four etcd groups and Ceph, files of 14 MB, and each request to etcd held for 200 ms.
Each figure is the median of three pushes on a busy machine. The delay also lets memories of a second expire, so they are higher than an undelayed push's.

| Trips to etcd in a row, of which a commit is two | Before | After |
|---|---|---|
| A whole file: switched; not | 32; 38 | 22; 27 |
| Xet: switched; not | 37; 42 | 30; 35 |

In the simulation the four pushes wait 215, 303, 242 and 316 ms, where they waited 233, 329, 260 and 342. [Requests](fewer-calls.md#against-the-targets) fell by a fifth to a third.
The changes were measured only together. What each takes out of the chain is counted from the code.

| Change | Trips spared |
|---|---|
| An upload relies on its earlier pin and check even if it reads reused chunks back. The first row of the table above had held only with `--inspect-reused=false`. Damage that somebody else finds in those ten seconds no longer refuses the upload, whose own chunks have been read back. | A read; for Xet a commit too |
| A read-back uses the object that this check found, and does not read the record again. | A read |
| Tables are loaded from the root's locations while the pin is written, which also shows that their cells answer. | A GET, and with several cells a HEAD |
| Read-backs begin before the window's hints are read. | Up to a read |
| The likely sources' roots are read with the file's own, by what `preupload` saw. A shard's root is read beside its pins. | A read |
| `preupload` reads the quota, the recent files and the head beside the paths. | One to three |
| A commit finds that it is new from the ref that it read with the name, or from the checks that a forwarded one makes anyway. | Two reads; forwarded, two requests to the legacy hub too |
| A forwarded commit reads purges, the queue and the authority together. | Two reads |

| Not done | Why |
|---|---|
| The PUT beside its intent | The object could be taken for a stray first, and that DELETE may land after it is published. Its name would also promise a pin that may never come. |
| Reading back eight packs of a shard at once, and not four | Tried. Two tests of resumed read-backs then ended in their first attempt, and so failed. We kept four. |

## What remains on separate machines

These are the 372 pushes of five runs of `ef2ce29d` on the reference cluster, as means in milliseconds, for repositories that had switched. Before the switch a small one takes 130 ms more.

| | On time | Took; allowed | Object store | Metadata of the upload | Metadata of the commit | `preupload` |
|---|---|---|---|---|---|---|
| Whole, under 8 MB | 22 of 41 | 319; 295 | 80 | 107 | 25 | 38 |
| Xet, under 8 MB | 5 of 39 | 450; 297 | 119 | 116 | 34 | 68 |
| Whole, 8 to 40 MB | 41 of 45 | 556; 839 | 138 | 125 | 30 | 37 |
| Xet, 8 to 40 MB | 20 of 31 | 682; 717 | 324, of which the shard 149 | 99 | 33 | over 36 |

Two things in that chain rested on no rule.

| Change | Gain by itself |
|---|---|
| A shard fetched its reused chunks twice at once: to read them back, and to hash the file. If it fits in an eighth of the cache and in 128 MiB, the read-back now fills the cache, and the hash follows it. | 47 to 59 GETs became 24 to 42. With 15 ms to the bucket, 61 and 62 MB/s became 77 and 77. |
| `preupload` wrote its note for clients without cookies after it had looked up the paths. It now does both at once. | Not timed. The note took 27 to 39 ms, and now overlaps one read, or before the switch up to a request to the legacy hub more. |

The first is `measure far-bucket --xet --size 30MB --versions 5 --delay-ms 15`, with loopback limited to 1.6 Gb/s, in turn with `bb81bbad`. The machine was overloaded, and the first pair of three gave 5 and 59 MB/s.
With no delay the pairs were 13 and 2, 6 and 101, and 74 and 91. The newer build had other changes too, and only the count of GETs is steady.

**Small pushes will still miss 95%.** The smallest waits for five commits, a PUT, its read-back, the read-back of what it reuses, about ten reads and five or six requests of its client.
At that cluster's 17 ms for a commit, 45 for a PUT, 20 for a GET, 6 for a read and 5 for a request, that is 255 ms of 295, before any byte is sent or hashed and before any machine pauses.

| Not done | Would spare | Why |
|---|---|---|
| Storing the new pack while reused chunks are still being checked and read back | A read and a GET, for whole files | A failed read-back would then need a second way to pack the file. |
| No deduplication for small files | A commit, a read and a GET | It costs space. |
| Leaving `verify` out of the batch's answer | A request and a read | Before the switch it also repairs the legacy hub's copy. |

## Trips that rested on no rule

With eight nodes, four groups and 8 ms to etcd, a push to a switched repository made 20.7 trips in a row as a whole file, and 32.5 by Xet. That is one short run of an unoptimised build, with five such pushes in all, in which a commit counts as one trip.
The targets are 21 and 23. What each change spares is counted from `measure metadata-calls --list`, or for the last two from the code and a test of its reads.

| Change | Trips spared |
|---|---|
| After the switch, a batch does not ask for `verify`, unless the file comes in parts. It could only repeat the reply to the PUT. | A read, and a request of the client |
| `preupload` reads the quota and the recent files beside the ref, by a guess at the repository's id. | One |
| A gateway that has not met the repository reads its name and [guide](deciding-once.md#the-guide) while it looks up the token. | One. Before the switch it is one call more, beside the token's. |
| The search for an earlier try of a library's commit stops at the first commit that is older than 15 minutes, reads each commit once on each node, and reads a history of up to 32 by one scan. | All nine for a branch that was last written earlier than that. Otherwise seven or more. |

**The last was the surprise.** A fix for repeated commits had made every commit without a parent from `huggingface_hub` 2.9 read its branch again, and then the newest eight commits one after another, however old they were. With more than eight recent ones it began again for 40, and then for 200.
The simulation's push names no client, so its budget had not noticed. In one late push of that run the commit waited 324 ms for the metadata. Before the switch the log is still the legacy hub's, and is one request.

With the same seed afterwards, and other work in between, they made **19.0 and 21.0** trips, and 21 at most. Pushes before the switch went from 28.4 to 23.8.
Release runs of `8f6a1fc8` at 20 Gb/s, on own disks, counted 19.5 by Xet, but 24 to 28 for whole files, which misses the target. We did not trace why.
The targets for calls are still missed: `measure metadata-calls --sizes 5MB` counts 23 and 33, against 21 and 28. A commit now also reads git's objects.

| Not built | Would spare | Why |
|---|---|---|
| Pinning an earlier file on condition of its root's version, with no read of its packs' records | A read, and for a whole file the wait for a commit | The mark would have to read a partition's pins and roots at one revision, which no engine offers yet. And the final check, which a fix of a loss added, reads those records anyway. |
| The final check of reused packs beside the PUT | A read | It would be as old as the PUT is long, and so undo part of [that fix](bugs/quick_upload_trusts_an_old_check.md). |
