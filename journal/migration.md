# Taking over from the legacy hub

## The problem

The legacy hub has no lock, no fence and no change feed, and cannot be given any. A write that a
gateway has sent may land at any later time, even after the gateway has died. Old clients retry
almost nothing, and answer a failed HEAD by quietly returning an older file. Still no acknowledged
write may be lost, and no read may be stale.

## The switch

| Option | Why not, or why |
|---|---|
| Stop writes, drain them, and switch | Nothing says when the drain is over. A timeout would rest a promise on a clock. |
| Have each forwarded write take a lease first | A write can land after its lease has ended, so it is the same clock, and a metadata write for every commit. |
| **Forward first, and then look at who has authority** | **Chosen.** The worker seals and then lists; the gateway writes and then reads the seal. One always sees the other. |

The first two were rejected by argument and never built. The third is `models/switch.pml` and
`import.pml`. Each rule in them has a planted bug, which the model and the simulation must catch.

Its price is one metadata read after every forwarded request, and a pause under the seal.
`tessera-lab measure switch` times 200 switches, each under a reader and a writer who never rest,
and charges the switch with their slowest request.

| Each legacy request takes | HEAD, median / p99 | Commit, median / p99 | Failures |
|---|---|---|---|
| no added time | 17 / 38 ms | 17 / 41 ms | 0 |
| 20 ms more | 116 / 145 ms | 107 / 128 ms | 0 |

A second run, after the changes below, gave 25, 29, 131 and 133 ms at p99, and no failure.

The target is 250 ms at p99. The pause grows by about five times the legacy hub's delay, so by this
slope a hub that takes more than about 40 ms over each request would miss it.

## Deduplicating with many workers

Two versions of a checkpoint that are copied at the same time cannot find each other. So a
repository's files are sorted by name into *strands*, and one worker copies a strand, a file at a
time. Shards of a model are different strands, and so a huge repository still spreads out. Later we
found that a long strand can be [divided for nothing](scaling.md#dividing-a-strand).

We thought that would do, since hints find the rest. It did not. A hint is written when a file is
finished, and the forks of a model all start at once. `tessera-lab measure migration-dedup` has three
workers with 16 jobs each. The figures are chunk bytes kept over exact deduplication; the target is 1.05.

| Versions are | Strands alone | With claims | Today |
|---|---|---|---|
| at one path | 1.000 | 1.000 | 1.004 |
| in a folder each | 1.000 | 1.000 | 1.004 |
| forked by two other accounts | **1.347** | 1.006 | 1.034 |
| fine-tunes, in a repository each | **2.710** | 1.010 | 1.024 |

The last column has the newest file first, and the fragmentation cap, which may store 3% again.

A *claim* is a hint written early (`store/src/write/concurrent_imports.rs`). An import that meets one waits for the
claimant to end, and then looks again. Users' uploads never wait. It cost no speed that we could see:
659 to 1,303 MB/s without, and 988 to 1,413 with, in one run of each layout. The cost is that a
family of fine-tunes waits for whichever of them began first.

## 400,000 repositories

A job lies in its repository's partition, so it is queued in the same transaction as the change that
calls for it, and deleted when done. A worker reads one page of a few queues, and leaps over the rest
of each account, so that an account with one job is found as soon as one with a million.

`tessera-lab measure many-repositories`, on one embedded node, in one run:

| Switched | Processor time for each | Peak memory so far | A second |
|---|---|---|---|
| up to 100,000 | 10.6 ms | 859 MiB | 353 |
| up to 200,000 | 10.0 ms | 925 MiB | 242 |
| up to 300,000 | 11.3 ms | 1,020 MiB | 77 |
| up to 400,000 | 9.7 ms | 1,020 MiB | 301 |

The last quarter cost 0.97 of the second in time, and 1.10 in memory. The rates say little, since the
machine's load average went from 60 to over 200 and back. The third quarter made us look for a cost
that grows, and we found SQLite's writer waiting for a core nearly three times as long as it ran.

## Finding jobs with many workers

At first an idle worker searched 16 partitions every half second. That was wrong twice over. The load
grew with the number of nodes, and with the 4,096 partitions of a cluster one worker needed two
minutes to come round to a job. Nobody had noticed, because the laboratory's cluster has 64.

Now whoever queues a job also posts a notice on a *board*, and an idle worker reads one page of that.
Workers know their number from their heartbeats, and together poll at most 50 times a second. A
notice is only a hint: a slow patrol finds any job that a crash kept off the board.

On etcd with 4,096 partitions, and 200 small repositories, on one busy machine:

| | Reads a second of the median idle node, of 4 / of 48 | Time to switch all, with 4 / 48 nodes |
|---|---|---|
| Searching (1132889) | 31.9 / 32.1 | 49 / 8 s |
| The board | 5.7 / 2.1 | 6 / 5 s |

Those reads include the nodes' heartbeats and their other polls. Scrubbing was off.

The cost is a write for each batch of jobs, and that one worker in 1,000 looks only every 20 s. A
worker also starts at most one strand for each round of the others' polls, or the first to see a
hundred would take sixteen onto its one core.

## One rate limit for all

A node books the next tenth of a second in a shared record, and may then read what the rate allows
in that time. With one record, a booking at 56 Gb/s was 700 MB. One node would copy flat out for
seconds while the 128th waited 13 s for its turn. The rate is now divided into lanes of at most
200 MB/s, each with its record, so a booking is at most 20 MB whatever the size of the cluster.

24 worker processes on six shared cores and one SQLite file, limited to 800 MB/s, for the first 15 s:

| | MB/s, two runs | Workers that copied | The busiest over the mean |
|---|---|---|---|
| One record, and searching | 238, 702 | 24, 19 | 3.1, 3.7 |
| Lanes, and the board | 719, 841 | 24, 24 | 1.5, 1.4 |

The 841 is 5% over the limit. The clock started only once `migrate start` had returned, and each copy
counts one piece before it pays for it, but we did not confirm that those explain it.

We did not measure migration on 16 and 128 separate machines here.

[A later entry](migration-rate.md) lets a booking take the time that its lane left unused as well.

## Also learnt

- `migrate wait` took 63 s over 8 s of work, because each count read 4,096 partitions eight at a time.
  It now reads 128 at a time, and first where the board says there are jobs. A count takes 1.1 s.
- A repository of a thousand 3 kB files was copied one file at a time. Files of up to 128 KiB now go
  eight at a time, since they have little to share.
- The order within a strand, and what migration costs those who pull, have [their own entry](unswitched-reads.md).
