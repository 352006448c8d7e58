# What a frozen etcd follower costs

## The problem

A read needs only [two members](two-member-reads.md), so a frozen follower should cost nothing. On [the reference cluster](separate-machines.md) it cost five points, and one pull waited 7.8 s.

## What that run's record shows

- **The long wait was not caused by the freeze.** That pull began at 1.8 s, and the member was frozen at 6.7. It spent 7.6 s in the check of a file of 183 MB that was still on the legacy hub.
- **The loss is one second.** In the fourteenth, 32% of pulls were on time, and the longest waits for the metadata were 200 to 430 ms. In the other seconds after the freeze, 69 to 100% were.

The group took about 140 writes a second, so that is when the frozen member came to be 1,000 behind. Both other guards then [check their whole databases](../docs/internals/etcd.md#the-guard), and one checks the leader's too.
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

**That last change was not timed, and the reference cluster was not run again with any of this.** So the target of one point is not shown to be met.
A gentle reading also takes up to five times as long to find a damaged leader. A member still refuses a damaged database that it is sent.

## A trial that was dropped

A node's first write to a group goes to any member, and waits half a second if that one is frozen. Looking for the leader at the start would avoid that. No trace showed such a wait, and a test that needs some clients to
begin at a damaged member then failed, so we took it out.
