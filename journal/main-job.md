# The main job, and how it is measured

## The job

People pull checkpoints at peak, through either protocol, while pushes continue and the estate
migrates to its end. Raw throughput would be the wrong number for that: a server can raise it by
starving small reads, pushes or migration, and then nobody is served well.

**The number is on-time Gb/s:** the highest offered read load at which all of this holds.

- 99% of pulls deliver verified bytes within 2 x (50 ms + their size at 1 Gb/s), timed from their
  scheduled start. Errors are late. The worse protocol counts.
- Caches start cold and hold at most a quarter of the estate.
- Pushes run at 10% of the read bytes, and migration at 22% or more.
- No promise is broken.

It is quoted per busy core too, counting every daemon. **The target** is 250 Gb/s of reads, 25 of
pushes and 56 of migration, which moves 18 PB in 30 days, at 1 Gb/s or more per busy core.

## How `tessera-lab bench` measures it

[The commands](../docs/benchmarks.md) are elsewhere. These are the choices that the definition left
open, and why each went the way it did.

| Question | Choice | Why |
|---|---|---|
| Who sets the pace? | The schedule. Starts are a Poisson process, fixed before the run. | Clients that wait for an answer slow down just when the server does, and hide its worst moments. |
| What is in the estate? | Chains of 3 to 10 checkpoints of 1 to 200 MB, sharing 60 to 90%; a quarter in fp32; one repository in seven a fork; a third of the bytes in one account. | The real estate, a thousand times smaller. [The data](checkpoint-data.md) has its own entry. |
| What is pulled? | A repository by Zipf's law with exponent 1, and its newest checkpoint more than half the time. Half the pulls are whole files and half are ranges of 64 KiB to 10 MiB. | Whole files are nearly all of the bytes. Ranges get little more than 100 ms, so they expose queues. |
| How far has migration got? | Every other repository is in the backlog, until that is a little more than the run can move. The rest switch before the clock starts. | Reads and pushes meet both states and the switch between them, and migration lasts throughout. |
| A quarter of what? | Of the estate's distinct bytes, which is about 9% of its size. | Caches are keyed by content. Given a quarter of the whole size, they would hold most of it. |
| How is migration's share held? | Its limit is set to 25% of the reads, and what workers really copy must reach 22%. | With no limit it would finish early and leave the rest of the run undisturbed. |
| What is checked? | Every byte of every pull, against the generator. Each push is read back afterwards by the other protocol. | One wrong or missing file ends the benchmark with an error, whatever the speed. |
| How is the highest load found? | Double until one fails, then bisect to 10%, with a new store and new bytes each time. | A store that is reused is warm, and has nothing left to migrate. |

The seed decides the bytes and the schedule, but not the estate's shape. Under Zipf's law the first
few repositories take a large share of the pulls, and sizes span a factor of 200, so drawing their
sizes anew would make each run a different job.

The first rule for the backlog kept it at half of the bytes as the estate grew. In a trial it drew
65% of the pulls, and which repositories it held changed with the load. Now a higher load only adds
to it.

## What it cannot measure

- **Real sizes.** Files are a thousand times smaller but requests are not, so a pull's fixed costs
  weigh far more than in production, and no file has a long manifest. A run has tens to thousands
  of repositories, not 400,000.
- **Slow clients and real networks.** Load machines read as fast as they can, keep their connections
  and use no TLS. The driver sends what the real clients send, from an empty cache, but it never
  retries and has at most four fetches in flight.
- **Caches below ours.** The embedded store's files are dropped from the kernel's cache before a run,
  but come back as they are read. Ceph's caches are neither emptied nor counted in the quarter.
- **The tail of a short run.** At 8 Gb/s for 10 s each protocol has about 250 pulls, so three late
  ones fail it. Compare builds on runs of thousands of pulls, several times each.
- **A shared machine.** Time that the load generator loses counts against the server. The report
  gives that lag: if it is more than a few milliseconds, the run measured the machine.

Pushes have no deadline in the definition. Here one fails the run if it takes more than 10 s; the
report's "on time" column for them, which allows twice a pull's time, does not decide the verdict. The legacy hub and the load generator
are reported, but are not among the busy cores.

## First runs

These show that the benchmark works, and are not a baseline: the machine's 32 cores were shared with
compilers, at a load average near 100, and the generator's own lag was 15 to 25 ms at p99.

| Store | Offered | On time, whole file / Xet | Migration | Busy cores | Load generator |
|---|---|---|---|---|---|
| Embedded, 10 s | 8 Gb/s | 100% / 98.0% | 24.8% | 1.15 | 0.37 |
| Embedded, 6 s, ten minutes later | 8 Gb/s | 96.3% / 91.5% | | 2.97 | 0.92 |
| etcd and Ceph, 10 s | 4 Gb/s | 96.6% / 94.1% | 24.5% | 2.79 | 0.20 |

The first two rows are the same binaries. Even processor time, which we had expected to be steady,
differed by a factor of 2.6, for the node and the generator alike. Their ratio held: generating and
checking the load, pushes included, costs about a third of what the embedded node spends on it.

## Three smaller benchmarks

`tessera-lab measure`, on the first store that ran, on the same busy machine.

| Benchmark | Target | Measured |
|---|---|---|
| `dedup`: bytes kept over exact deduplication, old clients or both kinds in turn | 1.05 | 1.000 to 1.003 |
| The same, new clients only | 1.05 | 1.000 with frozen layers; **1.07 to 1.14** with scattered edits |
| `dedup`: stored bytes over exact deduplication, old clients | 0.72 | 0.671 to 0.673 |
| `large-file`: the node's peak memory for 10 GB up and down, whole file / Xet | 512 MiB | **699 / 799 MiB** |
| `large-file`: one upload's speed over one core's SHA-256 | 0.7 | **0.53** |
| `long-manifest`: 64 KiB from 1.5 million chunks over the same from a small file | 2 | 1.02 whole file, 1.04 Xet |
| `long-manifest`: manifest pages loaded by a cold read | only those needed | 1 |

The 0.53 flattered us: its yardstick timed generating the data as well as hashing it. [Writing](writing.md)
and [deduplication](deduplication.md) take up all three misses.

The new clients' loss appears to be one push: the first to a fork of an *older* checkpoint. When an
old client makes that push, new clients send exactly the new chunks in all of theirs. A new client
is offered the account's latest files, so it sends again what those have since replaced.
