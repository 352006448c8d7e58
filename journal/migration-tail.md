# Migration's start and its tail

## The problem

[On 500 machines](where-the-time-went.md), 275 workers migrated 167 GB in 73 s, where 12 s is the limit and 25 the target. They were idle two thirds of the time. One etcd group had collapsed, which [is another matter](lagging-members.md).
That estate has about 700 repositories, so two and a half for each worker, and its longest has ten versions of 200 MB. One worker needs 36 s for that alone. So this job is decided by how soon work starts, where it lands and how it is divided.

Reading the code showed five causes.

- Each worker's window on the legacy hub began at 1/32 of a request, and doubled each second only while it was full. A worker made 7 requests in its first second, and a sweep needs 256.
- A busy worker took a job as eagerly as an idle one, and chose among notices at random.
- A part of a divided strand began with its newest file, as the whole had, and only then looked for its middle.
- All of a board's workers acted on the same notices, and the slower the board, the more of them at once.
- `migrate wait` looked up each named repository in turn, to be sure that none was misspelt. That is 700 trips of about 9 ms, which accounts for its 6 to 8 s.

## How we measured

One machine cannot run 275 real workers. So [a model](trials/model-of-migration-alone.patch) runs them in the simulation, on that estate at a hundredth of its size. Each worker shares 55 MB/s of the real size among its files, a read takes 4 ms and a commit 20.
**Calls never queue there, and it has no window, tokens or `migrate wait`.** Its seconds are from the order to the last switch, with a figure for each seed.

## Sharing the work out

Each row adds to the one above.

| Change | Seconds | Failed commits of notices; of jobs |
|---|---|---|
| The old rules | 42.9, 41.4, 40.2 | 2,900; 1,700 |
| Busy workers look less often, notices are followed by chance, and strands divide sooner | 30.2, 32.7, 26.5 | 750; 1,460 |
| The longest strands' notices come first | 28.0, 29.9, 30.7 | 910; 1,680 |
| A worker takes one strand from each look | 27.6, 29.4, 26.0 | 920; 520 |
| It waits a round for each 100 MB that it has just taken | 25.8, 28.1, 26.7 | 920; 570 |
| **Strands divide from 2 s, not 1 s (kept)** | 29.3, 26.4, 30.1 | 820; 510 |

The last row saves a tenth of the queue's commits. At 2.5 s, four other seeds took 26.9 s on average, against 27.1 at 1 s, so we take the difference for chance. With every call at 25 ms, the old rules had 8,000 failed commits, and the fifth row 1,700.

What each gains by itself, when it is left out:

| Without | Seconds | Remark |
|---|---|---|
| Busy workers looking less often (from the third row) | 32.8, 35.7 | Twice the failed notices, and 40% more reads |
| Longest first (from the fifth, as are the rest) | 29.5 against 27.0, over seven seeds | It gains nothing until a worker takes only one: it gave one worker the three longest. |
| Following by chance | 24.7, 23.1, 28.1 | **It costs a second or two,** and saves more than half of the failed commits. We keep it, since a real group slows down under them. |
| Dividing whenever most slots are free | 29.6, 29.2, 28.3 | |
| A part beginning in its middle | 26.8, 26.0, 29.0 | Nothing with ten versions. It halves the steps of a longer chain. |

A notice's date says how long its job is: dates from 2 to 65 ms after 1970 all mean "at once". An older worker moves such a notice to 1 ms, which loses only its place.

A look's notices are now moved in one commit. That took a small repository from 15.1 commits to 13.0, beside those of its file.

**Dividing loses no deduplication here.** Chains of 7, 10 and 15 versions, with each kind of overlap, stored exactly as many chunks on 24 workers as on one. Sixteen versions took 23 s instead of 70, again with the same chunks.
Data whose chunks go and come back would lose some, as before.

At real sizes a file takes minutes, so every strand is worth dividing, and is divided once a worker has three quarters of its slots free. A worker then waits up to 2.4 s between strands, and fills its 16 slots in 40 s instead of 4.

Eight real nodes in namespaces, on 5 GB and a machine with twice as much work as processors, took 40.7 and 41.8 s before, and 30.3 and 38.6 with the second row. That shows little more than that it works.

### What lost

| Trial | Why not |
|---|---|
| [The taker of a job moves its notice, and jobs are read again before they are taken](trials/takers-move-notices.patch) | We had expected most of this. Beside the other rules, neither changed the failed commits by more than a fifth, in either direction. |
| Beginning a whole strand in its middle | 26.9 s against 28.0. But the newest version, which half of all pulls want, would lie scattered over its elders' packs for good. |
| A busy worker gives a strand back between files | 28.4, 26.2, 25.4 s, for a fifth more notices. |
| Workers with long strands look even less often, every 4 s | 25.6 s against 27.0 over seven seeds. Demand would wait as long. |
| Each notice belongs to one worker, by its rank | Not built. It ends all races, but an idle worker can then help only by racing again. |

## The window

An answer within twice the quickest and 15 ms, and within 40 ms, shows that the hub has no queue. It now needs no pause after it, and quadruples a window that is under one request. Until the window has first proved too large, it adds a request beyond that.
[We had dismissed](legacy-load.md) workers' own times as a signal, since their requests differ a hundredfold in cost. That holds only for slow answers.

These are 275 windows with eight jobs each, in virtual time, 10 ms from the hub. Reports of its queue come a second late.

| | Before | After |
|---|---|---|
| A free hub: each worker's requests in 0.2 s; in 1 s | 2; 7 | 129; 769 |
| A hub that serves 10,000 a second: mean and longest time, ms | 37, 138 | 39, 82 |
| 3,300 a second | 28, 83 | **48**, 84 |
| 330 a second | 110, 637 | 104, **825** |

**So a hub of middling strength has a longer queue on average,** since the windows open together whenever it drains. Neither slower growth nor longer pauses changed that.
Our first limit was 100 ms. A weak hub's first answers then counted as prompt, and its mean time in the first four seconds rose from 304 to 443 ms.

`tessera-lab measure legacy-load` has one real node and a hub that serves 330 a second. These are two runs of each build in turn, on an overloaded machine. The newer has this stage's other changes too.

| | Before | After |
|---|---|---|
| After `migrate start`: pulls on time, %; their p99, ms | 99.95, 100; 42, 40 | 100, 100; 52, 47 |
| After the cut-in, when tokens' examinations use the window | 90.8, 98.1; 180, 112 | 91.7, 88.1; 138, 161 |

Both builds miss the 99% after the cut-in. Two such runs cannot say whether the new window makes that worse.

A hub that counts requests answers promptly until it refuses, so promptness is ignored for a minute after a 429. A hub over 40 ms away gets the old rule.

Each job now has one place in the window's queue. Four sweeps had 32, ahead of every strand's next request. And a worker no longer shrinks its window for a report from before it began.

## `migrate wait`

It looks names up side by side, and reads the queues once instead of up to three times. For 300 names the last look takes 10 trips, where it took over 300.

## What stands in the way

- **The longest chain.** Ten versions take five files in a row, which is 18 s at 55 MB/s, and more while a worker is shared. Only copying one file on several workers, or giving up shared chunks, would shorten that.
- **Sweeps.** `migrate wait` waits for them, and the model has none.
- **A switch** is about 35 trips in a row, and a file about 12. We left them, since a switch is 0.3 s of the 27, and each of its reads has its place in `switch.pml`.
- **Beside pulls, 35 workers are short of processors.** They were 73% taken at 18% of the read bytes, so 22% needs 89%. The window and the start can give only that much.
- **A pull of an uncopied file** waits for the check of the whole file. If it has joined a worker's reading after its range has left memory, it then waits for the import, for as long again and up to 10 s.
  That may explain pulls that were given up there. Fetching the range again at once would cost the hub and the gateway its bytes twice. We only read this in the code, and changed nothing.
