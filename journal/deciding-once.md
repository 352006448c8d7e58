# A pull decides each thing once

## The problem

On separate machines a round trip to etcd takes 20 to 40 ms when busy, and a short pull is allowed 100. There, 48 to 58% of pulls reached a front that had not met their repository, and
1.7% were a new token's private pull. A trace of every call found 4.3 to 5.0 trips in a row for the mean short pull, and up to 29. [Earlier work](round-trips.md) had left the chain of name, ref, tree and root.

The counts below are from `each_request_of_a_cold_pull_keeps_to_its_round_trips`, in which every call to the metadata, the object store or the legacy hub takes one unit of time. A commit counts as one there, and is two on etcd.
That test had hidden a part of the chain: its nodes had no key with which to keep a token's text, so a new token's listing cost nothing. It now has one, and pulls by new tokens.

## What each change gains

Each row was counted with the rows above it in place. The figures are for a gateway that has not met the repository.

| Change | Request | Before | After |
|---|---|---|---|
| A guide under the name | Resolve, public or private | 4 | **2** |
| | Revision | 3 | **2** |
| | Resolve, public, by a new token | 6 | 5 |
| | A new token's private snapshot by Xet: all five requests | 13 | 12 |
| The memo of damage is read with the root | A fetch by Xet | 1 read, beside the bytes | None |
| A new token is looked for once, and listed beside the reads that admit it | Resolve, public | 5 | **4** |
| | Its first private request | 7 | **4** |
| Its admission answers its next requests | Token and reconstruction | 3 | **0** |
| A commit's note is read once | Resolve by commit before the switch, if nobody has noted it | 4 | 3 |
| A reconstruction notes the record that it has read | The fetches that follow it, at a gateway that had not seen the resolve | 1 read, beside the bytes | None |
| A verdict is handed over with the root | A private download at the gateway to which it is steered | 2 reads in a row, and three requests to the legacy hub for a due token | None (`crates/hub/tests/handover.rs`) |

So a new token's private snapshot by Xet went from 13 trips to 6, and before the switch from 20 to 12. A gateway that has met the repository needs 1 for a public resolve, and 2 if it must read the token.

## The guide

It is a copy of the top node of `main`, written in the transaction that moves that ref, by a commit or by an import. The first read brings it with the name, and the second brings the ref with the root of the file that it suggests.
A tree of over 32 files takes one more, since the second read then brings a leaf. A gateway that knows an older tree, in which the path is missing, reads the guide beside the ref. So the first pull of a new checkpoint takes two and not three.

| Option | Why not |
|---|---|
| A table from hashes of paths to files, for trees of any depth | A commit would have to list the whole tree. |
| The gateway that finds no guide writes one | It would cover renames and older stores too. But then anybody's read writes, and the first pull after each push, which is the likeliest, gains nothing. |
| Writing it at the switch | That is a read more under the seal. The import has the node in memory. |
| Reading it with every resolve | It would spare a trip when a path is overwritten, once for each gateway and commit. But every resolve would carry up to 8 KB from three members. |

It costs a commit to `main` one more key, of up to 8 KB. A repository that was renamed, duplicated or switched by an earlier release has none until its next commit, and takes four trips as before.

The guide alone left a public resolve with a token at 3, by the order of the code: the look at the token began only after the lookup had ended. The two now overlap.

## The memo of damage

Old releases of hf_xet sleep for hours after two errors, so the retry of a fetch that met damage must find the memo. **Caching its absence for a second would break that,** since a retry may come sooner, and at another gateway.
So the fetch that meets damage now waits that second before it fails, as a deletion does. A long download then reads the memo once a second on each gateway, and not for each 16 MiB.

## The verdict

| Option | Outcome |
|---|---|
| Put the time of the verdict in the URL | It would serve unsteered downloads too, but revocation would rest on the nodes' clocks agreeing. Not built. |
| The target begins its own reads when the handover arrives | No rule changes, but etcd is spared nothing, and is asked twice whenever the client is quicker. Not built. |
| **Hand it over with the root** | Chosen. Its time is on the target's own steady clock. |

The target trusts it until the front's own reads of the root, the repository or the token would expire, and not after a revocation through itself. It is for one file, which the front had just decided to send.
One bound is not carried over: the front's yes from the legacy hub may have had under a second of its lifetime left.

## The price of asking about a public read

A read with a token, of a public repository before its switch, asks the legacy hub whether the name still has our record's `_id` (`names/visibility.rs`). That is one request and one trip after the resolve,
once for each gateway and each commit. It is spared if a listing of the hub has just shown that commit, as in this test. It must follow the resolve, since it vouches for what that gave. So it stays.

## In the benchmark

`bench --cluster --gbps 0.5 --estate 1GB --seconds 30 --nodes 8 --etcd-groups 4 --etcd-delay 8ms` ran twice with one seed, on unoptimised builds and an overloaded machine. So only its counts mean anything.
Both builds had the guide, the verdict, the memo and the new tokens. Short pulls made 3.7 trips in the mean, and 4.0 in the second run, with 9 at most in both. The first build also [kept Xet from small files](client-requests.md).
Before all of this, another shape of the benchmark had counted 4.0, with 14 to 33 at most.
These runs are colder than the main job, with 72 pulls over eight nodes. Of their ranges, 14 in 32 were of repositories that had not switched, and 9 of the second run's 14 late pulls were those.

Three release runs of `8f6a1fc8` on own disks, at 20 Gb/s on one machine, counted 2.5 trips in the mean, and 10 to 19 at most. Few nodes meet each repository sooner.
**So the mean of 3 is met only on few nodes, and the limit of 8 is missed everywhere.** In those runs nine late pulls in ten still lost most in waiting for etcd, whose p99 was 100 to 850 ms against a median of 3.

## What is left

- **Notes for old clients** are a read and a commit after the resolve: for `curl` on a branch, and for a HEAD by 0.30 to 0.36. The read could go beside the resolve, which would spare one trip in an eighth to a quarter of the pulls. Not built.
- **Xet's token, before the switch,** reads the name again. That is the fix for a pass to a repository that has gone from the legacy hub, so it stays.
- **Before the switch** a resolve is still the name, the legacy hub and the authority: 3, or 2 at a gateway that has met it. A private one adds the token. Asking the hub beside the name would send it the reads of switched repositories.
- **The note of a commit** must be written before the authority is read, or `verify` could pass in between. It cannot share that trip.
- **A new token** needs the name before the hub is asked, or the hub would learn the names of private repositories that it never had.
- **A reconstruction or a short fetch at another front** reads for itself, since no handover precedes it: 1, or 2 if private.
