# What a frozen etcd follower costs

## The problem

A read needs only [two members](two-member-reads.md), so a frozen follower should cost nothing. On [the reference cluster](separate-machines.md) it cost five points, and one pull waited 7.8 s.

## What that run's record shows

- **The long wait was not caused by the freeze.** That pull began at 1.8 s, and the member was frozen at 6.7. It spent 7.6 s in the check of a file of 183 MB that was still on the legacy hub.
- **The loss is one second.** In the fourteenth, 32% of pulls were on time, and the longest waits for the metadata were 200 to 430 ms. In the other seconds after the freeze, 69 to 100% were.

The group took about 140 writes a second, so that is when the frozen member came to be 1,000 behind. Both other guards then [check their whole databases](../docs/design/metadata.md#the-guard), and one checks the leader's too.
They did that as fast as they could, on two cores each, while every call needed both members. We inferred this from the time; the guards' logs were not read.

## On one machine

`tessera-lab measure slow-member --thousands 100 --commits 500 --reads 500` has 100,000 records for the guards to read. These are three runs each, in turn, on a busy machine. The figure is a read's p99 in ms.

| The follower is stopped for | At full pace | Pages of 256 keys, resting four fifths of the time |
|---|---|---|
| No time | 6.6, 5.0, 8.2 | 6.6, 6.3, 6.8 |
| 40 ms in 100, so that it is never far behind | 9.7, 7.8, 7.9 | 8.3, 8.0, 9.0 |
| 3 s | 64, 137, 71 | 53, 28, 49 |
| 5 s, straight after that | 18, 7, 18 | **48, 27, 34** |

So the cost comes with being far behind. Resting lowered the peak and made the next case worse, probably because the reading was still going on. The second column's guard was a debug build.

We had guessed that the pages were the cost. But etcd visits every key in a request's range and holds writers up meanwhile, and after the last page of each table the next range reached to the end of the database.
Small pages have many more such last pages: one walk of the whole index for each partition. That range now grows from one partition, and a unit test allows twenty visits for each key of 512 partitions.

That last change was not timed by itself.
A gentle reading also takes up to five times as long to find a damaged leader. A member still refuses a damaged database that it is sent.

## Traced on the reference cluster

With all of that, one run still had 84% on time, and was worst seven seconds after the freeze. We suspected the six seconds after which nodes ping a silent member. So we ran `bb81bbad` three times on one set of machines
at 12 Gb/s, and read the processors of etcd's machines each second. The freeze comes at 6.7 s.

| | On time, whole files / Xet | Late pulls from 7 s on | Of those, begun from 12 to 14 s | The busier member's machine from 7 s on, % busy |
|---|---|---|---|---|
| No fault | 98.2 / 94.0 | 22 | 2 | 54, over the whole run |
| A follower frozen | 95.7 / 89.0 | 60 | 24 | 60 to 78 |
| The same, with all guards stopped, only to see | 97.7 / 92.9 | 23 | 3 | 52 to 67 |

**It is the guards' reading, on a machine that has no room for it.** Two members now answer the reads of three. The guards' own use of the processor shows that they begin at 12 s, which is when pulls were late.
A machine that is three quarters busy [is stopped by its host](queues.md#there-is-no-queue-the-machine-stops). The second run was also worse before the freeze, with 42 late pulls against 29, so not all of the five points are the fault's.

**The target of one point is missed there.** We left the reading as it is: a slower one would often end after the leader had sent its database. The remedy is a second group, or a third core.

## A trial that was dropped

A node's first write to a group goes to any member, and waits half a second if that one is frozen. Looking for the leader at the start would avoid that. No trace showed such a wait, and a test that needs some clients to
begin at a damaged member then failed, so we took it out.
