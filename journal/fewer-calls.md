# Who calls the metadata, and what was taken away

## The problem

At 24 Gb/s, 70% of the main job's reads of the metadata were of tokens, 12,000 a second. A switch tries each of its owner's tokens, about 500 there, and read each record
up to four times, a call each: to ask the hub whose it is, to try it, before the seal and under it.

## Tokens in bulk

| For an owner with T tokens in P partitions | Calls | Keys |
|---|---|---|
| Before | 3 T to 4 T | 6 T to 8 T |
| After | 3 P, at most 3 T, in three bursts | 3 T |

Records and ceilings are read once for the trials, and again only if the hub had news. Before the seal only new tokens are looked at. Under it every record is read again, as the
rule demands, but without its ceiling. Reading early widens no right, since it is the same as a worker that was slow.

We considered a marker under the owner, which each gain would touch, so that a seal needs one read. It would add a commit for each owner of each new token, and change the rule. Not built.

## Who calls now

`tessera_metadata_table_calls_total` counts calls by table, and the benchmark's JSON keeps it. This is `bench --cluster --gbps 2 --seconds 20`, once, on an overloaded machine: 260 pulls, 13 pushes and 9,131 calls.

| Tables | Calls | For |
|---|---|---|
| Tokens and their ceilings | 2,100 | At least 960 for the trials of two switches. The rest authenticate, look whether a URL's token has ended, and examine new tokens. |
| Accounts, names, kept tokens, salvages | 1,400 | Nearly all for examining new tokens. |
| Repositories | 1,140 | Each resolve, and examinations, which read all of an owner's. |
| Notices, jobs, orders, the rate | 1,700 | Most of it grows with the workers, and not with the load. |
| Roots, packs, hints, pins | 1,600 | Files that are read, pushed and migrated. |
| Memos, and other notes of downloads | 590 | Old clients' HEADs. 150 are commits, which a [right answer needs](xet-on-branches.md). |

A read by commit id was noted with a commit by every gateway that served it. Each now reads the note first.

## Against the targets

Requests to etcd by its own count, with four groups, one node, files of 14 MB and pushes by huggingface_hub. The machine was busy.

The last column is one run of an unoptimised build, and the one before it has two earlier runs and one made beside that.

| | Target | 020d30f | [Two members](two-member-reads.md) read | And [fewer trips](pushes.md#fewer-trips-in-a-row) |
|---|---|---|---|---|
| A resolve: switched; not | one round trip | 3; 6 | **2; 2**, which is one | |
| A short read by Xet: switched; not | | 6; 12 | 4; 6 | |
| A whole-file push: switched; not | 45 | 111; 121 | 69, 75, 70; 85, 89, 89 | 48; 59 |
| A push by Xet: switched; not | 45 | 109; 124 | 83, 86, 88; 100, 101, 111 | 69; 79 |
| Each further migrated file | 25 | 74 | 57, 60, 65 | 46 |
| Commits for a small repository, besides its files | 8 | 17 | 12; `measure many-workers` counts 15 to 16.5, with moved notices and three renewals of a lease | Not changed |

**The targets for pushes, files and repositories are missed.** A read or a commit is two requests, since a second member confirms it, and a glance is one. So 45 allows about 22 calls, and 25 about 12.
These remain, by `measure metadata-calls --list`.

| Calls | Why each is needed |
|---|---|
| **Any file** | |
| One read of its root, its tombstone and its sources' roots | The root's conditions, and what to deduplicate against. |
| A commit that pins the sources' packs, then a read of their records in each of up to four groups | The collector's rule: pin, then check. |
| A glance at the hints of each window that has new samples, and a commit to each group that gets one | Other repositories find the chunks by them. They are the largest part that no promise needs, and [fewer would miss short shared parts](short-shared-parts.md). |
| Four commits: the new pack's pin, its intent, its record and the root | The first two precede the PUT, and each other rests on the one before. |
| **A push, besides** | |
| `preupload`: the name with its ref, a node of the tree, the quota and the recent files | What is at each path, and what to offer. A gateway that knows the repository needs only the first and the last. |
| The batch, and `verify` | "Already there" and "received" each need a fresh read. |
| The commit: the name with its ref; the ref with the roots; the transaction | The door comes before the body is read, and the body names the roots. |
| **By Xet, besides** | |
| The pass: the name, and the token's epoch | They select which memory the client uses. |
| Each query: a hint, the announcement, the offered roots with the blocklist, and a scan for packs that were sent before | An offer covers up to eight earlier files, so its check reaches every group. |
| The shard: a scan of the upload's pins | Its queries and packs may have gone to other gateways. |
| **Before the switch, besides** | |
| The name, after each answer of the legacy hub and around the upload; purges; the branch's queue and its recorded changes | The forwarding rule: authority is never cached. |
| **A migrated file, besides** | |
| Whether a pull has stored it or is reading it; and its hints are written window by window | So that two imports do not store the same bytes. |

A small repository's commits are its old name, its owner's index, its record, its notice, taking its job, history, refs, progress, push dates, the seal, the switch, and deleting the job. The index could be
written for many at once, and progress with the refs, which would leave ten. Eight needs the job's two to go as well, and then workers would meet at one repository, and nothing would finish a switch whose worker died. None of this was built.

**A trial that lost.** A push's 25 reads made 24 batches, so we guessed that a lane splits a burst by starting its second sender too soon. `trials/bursts-in-one-batch.patch` prevents that. Batches for each read fell from 0.95 to 0.88,
and requests did not change measurably: most of those reads follow each other.

## Round trips in a row

On separate machines a round trip took 3 to 5 ms when idle and 20 to 40 on a busy link, and a short pull has 100 ms. So depth counts there, and not the number of calls.
A gateway that met a name and a token for the first time read the token, then its account, and found the token due. It then tried the read without it, which took two more trips to be refused, and began again.

- The name is now looked up beside the token. A public one ends the wait for the token, a private one skips the try without it, and either way the read has its guess of the id. This only chooses what to try first.
- A commit that is named by its id is read in the same call as the name.
- A fetch by Xet read the memo of its file's damage before anything else, on the gateway that redirected it and again on the one that served it. It now reads that meanwhile, and a redirect does not wait for it. This was not timed.

A HEAD at `resolve` of a switched repository that the gateway has not met, with a due token that is not in its memory. Each request to etcd was held 200 ms; the median of three, rounded.

| Round trips | Before | After |
|---|---|---|
| Public: by branch; by commit | 5; 6 | 3; 3 |
| Private: by branch; by commit | 7; 8 | 5; 5 |

A private one also asks the legacy hub once, after the account. Asking beside the account, or keeping a user's account in the token's partition, would each take away one more. Neither was built.
