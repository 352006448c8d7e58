# From 16 machines to 128

**The target:** 0.85 of linear, for reads and for migration. **Both are missed:** reads keep 0.76 and migration 0.58.
Reads got a fifth faster at 128, but nearly as much at 16. Migration waits for the slowest storage daemon,
and nothing that we changed in Tessera got round that.

## The runs

The same 128 one-core virtual machines ran as eight clusters of 16, side by side, and then as one. A cluster of 16 is
three etcd members, six storage daemons and seven nodes, with an estate of 24 GB in 100 repositories. The large one
has eight times all of that. Another 64 machines were the legacy hub's mirrors and then the clients, for both.

Disks were held to 100 MiB/s and 2,000 operations a second. The network passes through a tunnel on each machine's one
core, and the machines' speeds differ by up to a factor of two. No load is on time there ([baseline](baseline.md)), so we
compared the most that they can do: migration with no limit and no users, and then the main job's pulls in a closed
loop, from cold caches ([commands](../docs/benchmarks.md#the-main-job-on-many-machines)). Every byte was checked, and no
pull failed. Each run had a new store, but the estates' bytes were the same every time.

Our first attempt, on `90a9d69`, gave 0.77 and 0.53. It was not profiled, and its small clusters had more of the
legacy hub for each worker, so we half believed that the miss was the benchmark's. It was not. This time every
machine noted its processor time, traffic and counters every two seconds.

## Reads

At 128 the engines were nearly idle. The median gateway was about 80% busy, the busiest 100% and the idlest 30 to 40%.
Clients take gateways in turn, so open pulls gather on the saturated ones, and as keepers those held up their peers
too. One was sending three times as much to peers as to clients, because it kept a popular pack.

So a gateway now passes over a keeper that is slow, as it always did one that is dead. The keeper is relieved, and a
popular object gets a second one. Gb/s of finished pulls, the first three designs taken in turn:

| A keeper is passed over | 128 machines | From Ceph, for each byte | Eight of 16 | From Ceph | A crowd fetches its file |
|---|---|---|---|---|---|
| Never | 13.2, 12.7 | 0.27 | 16.7, 16.1 (*) | 0.24 to 0.28 | once |
| At 2 times the average wait | 15.2 (**) | 0.28 | | | |
| At 1.4 times the average (`1434d6b`) | 16.2, 15.6 | 0.34 | 20.4, 22.2 | 0.46 | **3.3, 3.1 times** |
| **At 1.4 times the median of five or more peers** | 14.8, 15.7, 15.9 | 0.34 | 20.5, 20.0 | 0.36 | 1.0, 1.0, 1.0 times |

(*) Runs of 20 s, not 30, which lose more to unfinished pulls; the second had twice as many open. Measured so, the
large cluster gave 12.1 and 11.5, which is 0.72. (**) Another run overlapped a migration, and gave 13.5.

The third row was on its way to the release when we reran `measure crowd`, to see what it cost. A crowd makes its one
keeper slow, and every gateway then fetched for itself. A node also cannot tell a slow keeper from its own queue unless
it has others to compare. The last row does that. It is still paid for by the disks, which give a quarter to a third
more when gateways are saturated. With five gateways or fewer it never acts.

What is left is mostly arithmetic. The median gateway is now 94% busy at both sizes. But it is its own keeper for one
object in 56, not one in 7, and its own cache of chunks faces eight times the estate: each byte served brings 0.93 to
it, against 0.81, and it sends 0.60 on to peers, against 0.45. That cost is near its ceiling, and should not grow on to
1,000. Only [redirection](cache.md) would remove it. We would try that next, and have compared it only at 16.

## Migration

Seconds from `migrate start` until `wait` returned.

| | Eight of 16 | 128 machines | Of linear |
|---|---|---|---|
| Before (`1a9b501`) | 80 to 101, mean 91 | 155 | 0.59 |
| The same, with 4 jobs a worker and not 16 | | 179 | |
| A narrower search, and strands that divide | 74 to 106, mean 87; 76 to 111, mean 89 | 153 | **0.58** |
| The same, in eight cells | | 150 | |
| The same, slower to give up a write | | 143 | 0.61 |
| One cell, **without its six slowest machines** | | 123 | 0.72 |

Each figure at 128 is one run. One more, of the third row, is left out because we restarted its nodes too soon; it had
copied nine tenths in 106 s.

**We blamed etcd first.** Its members were nearly saturated, a call took 55 ms, and more than half of the commits were
not the store's. Workers were racing: all read the same page of the board, followed all sixteen notices, reached for the
same jobs, and tried to move the same notices. Each waiting repository also woke every 15 s, which 400,000 could not have
afforded. Now a worker follows only its share of a page, and a repository waits to be woken. Commits that are not the
store's fell from 1,540 a second to 680. **The run was no shorter.**

**It was one storage daemon.** In each run that we looked at, one of the 48 was saturated all the time, while the median
was half idle. It was a different one from run to run, but always among the same few machines. Ceph gives each an equal share, and
a pack touches up to dozens, so soon every writer waits for that one: a PUT took 4 to 8 s. A cell is as fast as its slowest
daemon times their number, and the slowest of 48 is slower than the slowest of 6. The last row is the proof: **42 daemons
took a fifth less time than 48.** Then the next slowest were saturated, and so was the etcd group that holds the board.

**Cells should have helped,** since each has its own slowest, and a node can favour the quick ones. It now writes to the
less busy of two. That uncovered a fault. A write that hung for 4 s was given up and sent to another cell, and under load
they all do: the daemons sent 3.8 bytes for each one stored, against 2.6 in one cell. Patience now follows the size of the
write and the slowest of late, which brought that to 3.3. The gain was still small. Some writes are evidently sent twice
even now, and the laboratory runs an S3 gateway for every cell on each node's one core.

Next we would weight the daemons in Ceph by their speed, which an operator should do anyway, and deal the board over the
etcd groups.

## Dividing a strand

A strand is copied one file at a time, so that each finds its neighbour, and a long one is a tail that nobody can help
with. But a chunk that is in two versions is in all between them. So once a middle version is stored, the two sides have
nothing to learn from each other, and can be copied at once **at no cost in space**. A worker that is short of work now
copies the middle of a long strand and queues both halves.

| One chain of 24 checkpoints, three workers | Before | After |
|---|---|---|
| MB/s: at one path, in folders, with two forks | 445, 531, 779 | 1,097, 962, 1,636 |
| Kept, over exact deduplication | 1.000 | 1.000 |

That is `measure migration-dedup --models 1 --versions 24 --size 200MB`, once each on a busy machine. The write path
had also changed: files that have no strand to divide were 1.4 times as fast.
