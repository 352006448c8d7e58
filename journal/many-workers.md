# Migration with a thousand workers

## The problem

Every rule that kept workers from crowding one board of notices had their number in it: a *round* was 20 ms for each worker. A worker polled
once a round, added one strand a round, and widened its window on the legacy hub by a fifth a round. With ten that is invisible. With 1,000 a round is 20 s, so
filling 16 places took 320 s, and a window needed eleven minutes to get from 1/32 to 16 requests. At 020d30f, nine in ten of 100 real workers had switched something only after 39 s.
[At 128 machines](scaling.md) the etcd group that held the board was the next thing to saturate.

## Options

| Option | Verdict |
|---|---|
| Cap the round at 250 ms, with one board | 8,000 scans a second of one range, and etcd visits every key of a range whatever the limit. Not built. |
| Lease ranges of partitions to workers | It needs a lease for each range, and stealing as well, since jobs differ in length by a millionfold. Not built. |
| Scan random partitions while work is plentiful | A second way to find jobs, with a rule for when to use which. Not built. |
| **One board for each dozen workers** | Chosen. The old rules stay, with the workers of one board in place of all. |

Board *n* lies in partition *n*, so boards spread over the groups as partitions do. Their number is a power of two, up to 128, and up to twelve workers have one as before.
Nodes need not agree on it. A notice that is posted for too few boards is on one that everybody reads. One that is left on a board that has gone out of use is moved by each
worker once, when it starts and when the number falls. Without that, the patrol would have taken over two hours to find it with one worker left.

Two more rules had to follow. The listing's ramp begins as many times higher as there are boards. And a window's round is at most a second, with the same growth in time
until it first proves too large. What does not need to be quick still slows down with the workers: the patrol, a full worker's look for demand, and reading the orders.

## What it gave

`tessera-lab measure many-workers` runs the real workers in the simulation, on 4,096 partitions. One account has a third of the repositories.

| Workers | Seconds until nine in ten places copy | Small repositories switched each second | Of linear | Reads of the first partition each second |
|---|---|---|---|---|
| 10 | 5.9 | 12.0 | 1 | 100 |
| 100 | 3.8 | 125.6 | 1.05 | 204 |
| 1,000 | 5.3 | 1,223.8 | 1.02 | 1,618 |

**This shows only that the workers' own rules scale.** Calls never queue there, bytes are free, and requests do not pass through the window, whose growth is by arithmetic: from 1/32 to 16
in 8.6 s. A download takes 10 s, so that jobs mostly wait. On real machines the slowest storage daemon was the limit, and nothing here changes that.
One job still lists the whole hub. The first partition's reads are nearly all of the orders, by each job before its seal.

## The account that never switches

We expected a large account's pushes to keep it from switching. They do not, since writers are held under the seal. **Its new members did.** A token that appeared between the last
trials and the seal made the worker give the seal up and try again. And the trial of a token that may only read first waited two seconds, in case a gateway still had an earlier record that let it write.
So with one new reader a second, no attempt could ever succeed.

Now up to 32 such tokens are tried under the seal, for at most 250 ms. That is as sound as before: a gain that the worker does not see under its seal is tried by the token's own
trials, which find the repository sealed. And a token's first record has no earlier one to wait out.

One node on a busy machine; eight private repositories of one organisation, each with up to ten commits a second; 40 new members a second, who each read once. Three runs each.

| Seconds until all have switched | Before | After |
|---|---|---|
| All members may write | 9.7, 1.7, 2.6 | 6.1, 3.1, 2.6 |
| Half may only read | **none had after 50**, all three times | 11.0, 11.3, 9.3 |

Each switch still asks the legacy hub once for each of its owner's tokens, eight at a time. That is the promise, and it bounds how fast an account with very many members can switch.

## A failure on the way

The simulation's `false-trees`, seed 127, ran out of calls after this change had shifted its schedule. The fault was older: while a download was stalled, a pull's import read the
orders twice a second, for days. It now asks less and less often, down to twice a minute.
