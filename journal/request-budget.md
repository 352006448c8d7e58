# What one request may cost

## The problem

Version 0.1 limited the size of each body, and took that for a limit on its cost. A hostile review showed otherwise.

| Sent | Cost |
|---|---|
| An anonymous `paths-info` of 10 KB, in a repository whose last commit has a title of 128 KiB | 4 GiB |
| A shard of 22 MiB of empty files | 2 GiB |
| Eight anonymous requests for the chunk list of a file of one-byte chunks | 4.5 GiB |
| A thousand unfinished anonymous bodies | 3 GiB |
| Two silent shards | Everyone's shards waited. |
| Sixteen small shards that state 16 TiB | Every core hashed, after their sender had gone and been revoked. |

Our checks missed all this because the fuzzer asked only whether an answer was right, and every benchmark had honest clients.

## The options

- **A limit for each route.** That is what we had. The next route, or the next field that is repeated, escapes it.
- **A rate limit for each account.** No number suits both a student and the account that holds 6 PB, and a rate does not bound memory.
- **Reserving the declared length at the start.** It cannot deadlock, but a declaration is free, which is how two silent shards stalled everyone.
- **A fixed share for each account.** A large share lets two accounts take everything, and a small one wastes an idle node.
- **Charging as bytes arrive, with a share that shrinks as the budget fills.** We chose this.

## The choice

`runtime/src/budget.rs` has one rule: a holder may have no more than it leaves free. It governs the memory of requests, the disk on which packs
fill, and copies to the legacy hub. Each request has a meter, and code at any depth charges it before gathering what a client asked for. The first
64 KiB are free, so an ordinary download never takes the budget's lock, and the routes that stream a file have no meter at all.

A request that does not fit waits, because huggingface_hub never retries a commit or a batch, and some Xet clients sleep for hours after two
refusals. A slow client loses its memory only while it has about all of its share and somebody is waiting.

Where a cost had no honest use, we removed it. A listing repeats 256 characters of a title. A read plans at most 1,024 chunks at a time, which
also bounds the download of a file of one-byte chunks, a case that the review had not tried. A shard's futures are made as their turn comes.

A shard now ends with its connection. Before, it could also bring a file back long after its client's retry had been acknowledged and the file purged.
One release of hf_xet hangs up after two minutes, so a node remembers how far each hash had got. We did not refuse files that repeat their chunks, since
a sparse file honestly does. They share one thread in eight instead.

When connections run out, a new one is still accepted, and whoever has the most loses the longest silent. Leaving newcomers in the kernel's queue, as
before, puts the honest behind the attacker.

## Measurements

`tessera-lab measure attacks` first ran ten attacks beside 40 pulls and 8 pushes a second, on a node with four cores. Its settings allowed 4,250 MiB.

| Three runs of 12 s | p99 of pulls, against alone | p99 of pushes, against alone | Peak memory | Honest failures |
|---|---|---|---|---|
| Heavy requests take turns | 4.2, 3.0 and 2.3 times | 2.5, 2.9 and 1.5 times | 1,812 to 2,292 MiB | none |
| Also a rest of three times each long turn (dropped, since it showed no clear gain) | 3.0, 2.3 and 2.0 times | 2.2, 2.6 and 4.9 times | 1,756 to 2,433 MiB | none |

The target is twice, and all ten attacks together missed it. Run in seven separate groups, the same attacks kept within it: the worst was 1.4 times for pulls and 1.95 for pushes, in one run of 4 s each.

We first guessed that bounding memory would protect latency too. It did not: a reply of 24 MiB occupies a thread that also serves downloads. So a request
that has charged 4 MiB takes turns with others like it on a quarter of the threads, and that thread's other tasks move away meanwhile.

Turns were not enough. A profile showed that the attacks kept only about 1.3 of the four cores busy, nearly all of it in hashing, parsing and writing JSON at the
priority of downloads. So an honest request did not lack a processor, but could be woken behind a step of many milliseconds. We also found two faults in the benchmark:
its clients could run on the node's cores, and the attackers shared the honest clients' threads. With both put right, and with a thousand stalled downloads as an eleventh attack:

| Three alternating runs of 14 s | p99 of pulls, against alone | p99 of pushes, against alone | Peak memory | Honest failures |
|---|---|---|---|---|
| Heavy steps at the normal priority | 3.2, 3.0 and 1.5 times | 2.1, 1.9 and 1.7 times | 1,777 to 2,104 MiB | none |
| Heavy steps at niceness 19 | 1.9, 1.3 and 1.95 times | 1.6, 1.4 and 2.03 times | 1,622 to 2,216 MiB | none |

A thread cannot take its priority back, so each such step starts a thread. A second runtime would avoid that, but the fetches that a heavy request began would then
keep other readers waiting at its priority. Niceness 19 would starve an honest heavy request on a busy node, so we use twice `upload_niceness`, which is 10. And verifying a large
shard takes very many short steps, so a request stops giving way after 16 short ones in a row.

## What a second attack found

A reviewer attacked a node with 128 MiB of `request_memory`, and found two faults in what a request holds *while it waits*. Our tests had
asked only what it holds once it has been served.

- **Memory.** A repository's list of files was charged a page at a time, but after the page had been read. A thousand anonymous requests
  each held 2,000 paths while they waited, and took the node from 247 to 1,342 MiB. A page is now charged before it is read. Charging a whole
  page at once would have made every small repository wait for the budget, so pages start at 32 files and double.
- **A place in a cache.** One request reads a tree from the legacy hub for all who want it, and is charged for the reply. An anonymous client
  used up its own share and then asked for a tree, and the owner's listing had no answer when it gave up after 40 s. Not charging that reading
  would have left it unbounded, and not sharing it would multiply the hub's load. So a reader that has to wait gives up its place, and reads alone.

## What a connection holds

We first counted connections and not their memory, and guessed 400 KiB for each. These are the resident bytes that each of 600 more
stalled clients added to a node that had 600 already, in one run of a development build.

| The client | KiB |
|---|---|
| Is idle after a small request | 20 |
| Never reads its download | 215 |
| Reads 2 MiB quickly, and stops | 617 |
| Does the same with a file that is relayed from the legacy hub | 920 |
| Sends 1.5 MB of an upload, and stops | 351 |
| Does the same in a repository that has not switched | 510 |

So 50,000 connections could hold over 40 GiB. Making transfers wait for a budget would let slow readers keep everyone out for days. A lower
`max_connections` would refuse idle connections, which cost little. Smaller buffers would slow every fast download, and those of the
relay belong to the HTTP library. So the listener counts each connection for the worst of its state, and past `connection_memory` it closes the
longest silent ones of whoever holds the most. It tells a transfer by the length of a body alone, so a new route cannot forget to be counted.
The price is that most transfers are counted for several times what they hold.

Healing a file, and listing its packs, loaded up to a gigabyte's runs at once, which for a file of one-byte chunks is all of them. Both now walk
the manifest 4,096 runs at a time.

## What a third attack found

A third reviewer looked for memory that is held *while a request is served*, and that no length in the request shows. All of it was in code newer than the budget, or beside it.

| The attack | Before | After |
|---|---|---|
| 24 shards of 50 KB, whose terms each name an [excerpt](excerpts.md) of 8,192 scattered chunks. A term was charged 192 bytes, and became 8,192 runs. | 3,843 MiB | 226 MiB |
| 60 downloads of a file of 160 KB that lies in 200 packs, each with a table of 512 KiB. A read opened all of them at once. | 505 MiB more | 272 MiB more |
| Stalled ranges of a 10 MiB file on the legacy hub. Each kept the whole file, and was counted for 1 MiB. | 10 of 10 kept in 32 MiB | all but a few closed |

These are peaks of one run of a development build. The first two nodes had 640 MiB for requests, uploads and the cache.

- A manifest is now charged to its request as it grows, and so are the runs and tables behind a dedup answer.
- What a file holds while it is hashed or looked up has a budget of its own. Charging it to the request would have made every push heavy, and a request that
  holds memory and waits for more of the same can deadlock. A fixed number of places would let a few accounts keep everyone out for hours, so hashing
  gives its memory back when somebody waits, and goes on from where it was.
- A read plans at most 32 packs at once. That bounds the tables, but does not charge them.
- The listener counts any unusually long piece of a reply against its connection.

Giving way had a fault too. A new thread inherits its starter's niceness, so a heavy step that started a pool's thread left it slow for everyone. Such a step now has
another thread start its work.

The scattered excerpts are now the benchmark's twelfth attack. We tried it in a development build on a machine with a load average near 200, where timings mean little.
All twelve made p99 39 times worse for pulls and 26 for pushes, the other eleven 4.2 and 2.6 times, and the new one alone did not raise it. With all twelve,
memory peaked at 1,895 of 4,224 MiB and no honest request failed.

Then we measured all twelve once, with a release build of `c4c33e4` on a machine that ran nothing else. Each run has 30 s alone and 30 s under attack.

| Run | p99 of pulls, alone and attacked | p99 of pushes, alone and attacked | Peak memory, of 4,224 MiB | Honest failures |
|---|---|---|---|---|
| 1 | 13.6 and 19.3 ms: 1.41 times | 76 and 97 ms: 1.27 times | 2,027 MiB | none |
| 2 | 11.9 and 17.7 ms: 1.48 times | 72 and 107 ms: 1.49 times | 2,119 MiB | none |
| 3 | 13.7 and 21.7 ms: 1.58 times | 87 and 124 ms: 1.42 times | 1,934 MiB | none |

So the target is met where the node has its cores to itself. The attackers have one account and one address, and the node has no legacy hub.

## What is left

- The charges are estimates, made by reading the code. The benchmark and the fuzzer check them only for the cases that they try.
- Each greedy holder can take half of what is left, so a dozen accounts or addresses that keep sending can delay large requests.
- Nothing limits the rate of cheap requests, and reads of the object store are ordered by their length and not by their account.
- The bytes that a shard can have hashed are limited in rate and by the 2 TiB of a file, but not by the shard's size. Copies to the legacy hub have
  [an allowance](copy-allowance.md).

## A request that can always end

A request's size is known only when it has ended, and it keeps what it has while it waits for more. So requests can [wait for each other](bugs/large_requests_deadlock.md).

| Option | Outcome |
|---|---|
| One favourite for each holder, judged without that holder's other requests | What we had. It stops at a quarter of the budget, and sooner with several holders. |
| Refuse the youngest when all are waiting | Not built. huggingface_hub does not repeat a commit, and one stalled sender hides the deadlock. |
| Let one request overdraw | Not built. The setting would no longer be a bound. |
| A reserve that one waiter takes until it ends | Not built. A small shard that is verified for an hour would keep it from everyone. |
| **A reserve for whichever request is the largest now** | Chosen. It never waits, and when it ends, the next largest never does. |

A request that overtakes the largest pushes that one into the shared half, so the rule is applied to the exchange. Otherwise one holder could fill that half with ever larger requests.
One cycle remains, which only the limit of four minutes ends: the largest waits for its branch's turn, whose holder needs more than its free 64 KiB while its account's share is full. We have not seen it.

## Strangers and small machines

One address opened 1,000 connections with no token, and stalled each just before the end of a body of 2 MiB.

| Settings | The node's peak, from 88 MiB | Another user's download and commit |
|---|---|---|
| The defaults | 1,914 MiB | 0.07 s |
| `request_memory` and `connection_memory` of 256 MiB | 351 MiB | 0.08 s |

We first called that what the settings allow, and changed nothing. But it takes no account, and the defaults suited only a machine of 32 GiB.

A smaller share of the budget for strangers would not do: about 1 MiB of each such request is its connection's buffers, which grow as soon as it is read from. So a body must wait *unread*.
Charging its declared length would do that, but would let a stranger drain the budget without sending anything. So long bodies without a token have 32 places of their own, shared by the usual rule, and a slow
sender loses its place when another waits. Writes need no place. They are refused from 16 KiB on, and not from the first byte, because a cookie of the legacy hub or a signed URL may stand in for the token.

We guessed that a refusal would end it, but 600 refused bodies still held 495 MiB. A node reads and drops the rest of such a body, so that its sender hears the answer, and that grew the same buffers.
It now does so 16 KiB at a time.

The defaults are now fractions of the memory that the process may use, up to their earlier values. Connections get what the others leave, since they are counted for several times what they usually hold.
