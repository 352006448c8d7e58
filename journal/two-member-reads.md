# Reading from the quicker two members

## The problem

A read asked all three members of its etcd group, and went through the log if one was 25 ms late. That had two effects.

- **One slow member slowed every read.** On separate machines the main job was 78 to 93% on time with one member slow or frozen.
- **Overload fed itself.** A late read became a write to the log, and then polled the other members every 2 ms. A write that took 250 ms started a
  probe through the log every 50 ms. Idle clusters that shared eight cores with etcd collapsed at 265, 390 and 479 nodes. One stayed down for six minutes.

## Which two answers are enough

Two members have applied every acknowledged write, because each commit needs two receipts. So any two members include one that has it.

| Rule | Result |
|---|---|
| Take the newer of two answers | Unsound. The next read may meet two older members. |
| Take two equal answers | Unsound. A pin is absent before it is put and after it is consumed. On real etcd, 7 of 18,239 marks missed both pin and root. |
| Take two equal answers with equal stamps | Chosen. The prototype missed 0 of 20,857. `models/pairs.pml` checks it. |

The rule needs three more changes, each of which is a planted bug in the models. Only a member on the roster may confirm a write. Both remaining members must
show the shorter roster before a successor is added, and the successor's guard now arranges that. And the guard's barrier passes through both other members.

The prototype took a resolve's p99 from 208–282 ms to 10–35 with a leader that was stopped for 200 ms in 500. With 40 ms in 100 it took it from 53–73 to 10, 35 and 128.

## What differs from the prototype

| The prototype | Now | Why |
|---|---|---|
| Asks three members | Asks the last pair, and the third after twice the usual latency and 2 ms. One read in 16 asks all three. | etcd's cost is per request. |
| Asks a member that is behind again, for its latest state | Asks it for the other's revision | On a busy partition the two could keep passing each other. Now one more request settles it. |
| Uses the log after 250 ms | Uses it only when members answer and cannot agree | The log cannot help a read whose members are late. |
| Believes a pair whose record fails its checksum | Asks all three | That keeps the protection against shared damage in a value. |
| Distrusts pairs for ten minutes after a difference | Records a dispute, as a read of three does | One mechanism, which also names the member. |
| Stamps at any format level | Stamps and pairs begin at level 2 | Older nodes let any member confirm a write. |
| Sends writes to any member, and asks a second for its receipt after 50 ms | Sends them to the leader, and hedges the receipt like a read | A slow follower then delays no write. |

## What is given up

Both were planted in `pairs.pml`, and the model failed with either. Release 0.3 took back [the first](bugs/two_quicker_members_hide_a_record.md) and [the second](bugs/read_spans_a_members_restart.md).

- Two members that lack the same record. The promises already assume one bad disk in a group.
- A read that spans the restart of a member whose database applies nothing.

## Leaving the third member out again, at no price

Since 0.3 every read had asked all three. A trial that asked two cut all requests to etcd from 31,746 to 24,057, and gave the first of those protections up again. These rules were weighed:

| Rule | Result |
|---|---|
| Two members answer for a record that both have. An absence or a scan asks the third. | **Unsound, and of little use.** Damage to the key of a record's latest version leaves the version before it, so both members "have" a ref that is stale. `pairs.pml` fails with `BUG_A_RECORD_THAT_BOTH_HAVE_IS_ENOUGH`. And no read of a pull would gain: a resolve expects five absences, such as the tag `main` and the record of purges, a root's read six, and a token's one. |
| Remember what all three have shown of a key, with its partition's stamp. A pair that shows the same needs no third. | **Chosen** (`etcd/vouched.rs`). Damage that hides a later write leaves the stamp changed, and damage that hides the stamp leaves the key changed. So it serves for absences too, and collection, `check` and backup need no exception. |

A node has to guess beforehand whether to ask two. A wrong guess costs one round trip, so it asks two only if it has read every key of the batch before, and for half as long as the partition has been quiet.
By arithmetic, that risks a wrong guess in at most a third of those reads, whatever the rate of writes. A read that asks three, and finds the stamp unchanged, still need not wait for the third.

The gain is for keys that one node reads again and again: popular repositories, busy tokens, and the orders. A first read gains nothing. `tessera_metadata_reads_of_two` counts them.
In one short run with eight cold nodes and only 72 pulls, they were 181 of 4,673 batches. **That spares under 2% of the requests to etcd by estimate, far from the trial's quarter.** At 20 Gb/s they were under 1,000 of 17,000.
At the target of 250 Gb/s, a store of 4,096 partitions writes each about once a second, so only the busiest keys would gain there.

## A wrong answer that pairs caused

etcd 3.4 applies a write that was under way when it filled, and then says that it is full. So a node looks for that batch's receipt before it believes the refusal.
It looked with an ordinary read. Three members had included the one that refused; a pair of followers need not, since nobody has confirmed that write. The node then reported as refused
a deletion that was done. `a_deletion_that_was_under_way_when_the_group_filled…` showed this once, at a load of over 100. That read now goes through the log.

The same mistake could stop a sound group. A process's count of its batches, and a checkpoint's token, rest on one member's answer at first. A pair that lacked either took that for a loss of writes.
With stuttering members a test showed it within 114 writes, three times of three. Such a miss is now believed only from the log (`Group::read_expecting`).

## Every other use of one member's word

After those two, a second reader went through each place that acts on something which one member alone has shown.

| One member's word | What follows it | Verdict |
|---|---|---|
| A glance at the signal | A pair is asked for the new orders. | **Wrong.** The glance can be ahead, so the node read the old orders, and the new ones only 30 to 60 s later. A new signal is now confirmed by a pair first, which costs each node one read for each order. |
| The other glances: hints, leases, notices, tree nodes, pack records, quotas, tokens | Nothing, a conditional write, or a read of what was stored before | Sound. None takes a later read's miss for a fact. |
| A write without a second receipt | Its outcome is unknown, and `settle` looks for it with a pair. | Sound. A miss leads to another attempt, whose verdict has two receipts, and then to another look. |
| The floor, raised by such a write | A pair that is below it does not count. | Sound. Only the log stops a group. |
| The label's new format level | It is read back. | Sound. A node asks all three until it knows of that level. |
| The mark of a full group | A pair is asked for it before the next write. | Harmless. A miss lets one more write through. |
| A summary of sightings | The keys that it covers are deleted. | Sound. Every member applies the two in that order. |
| The relabelling that accepts a loss | A node joins. | Sound. Joining goes through the log, and a member with the old label does not count. |

The signal's fault was found by reading, and its test uses an engine whose glances are ahead. The simulation has no glances, so it could not have found it.

## Less work for a struggling group

| Loop | Before | Now |
|---|---|---|
| Waiting for a member that is behind | The whole read again, every 2 ms, for each batch | One caller polls its revision for all |
| Any retry or poll | Every 2 or 15 ms | After a quarter of the time already spent, up to a second |
| Probes while a write is late | Every 50 ms | The same for the length of an election, then as above, and never faster than writes have been |
| Asking the third member | Always | At most a fifth of reads, unless they are over four times as slow as usual |
| Inspection | 18 requests a minute for each group | 11 a minute in all |

A pause that quadruples, as the study tried, takes fewer tries but can make a wait four times as long. With it one cluster still collapsed, since late reads still used the log.

## The prototype's stall of 11 s

One run of commits on a shared disk had 204 failures in 785 calls, and its logs were not kept. That load makes no reads, so pairs had no part in it.
Two of etcd's timeouts of 6 s, one for the batches in flight and one for those queued behind them, would explain the longest wait. That needs a log that stands still, so we
made it do so: `strace` held every member's `fdatasync` for 13 s, from 3.7 s into the same load.

| 150 commits a second for 5 s, from 24 clients | Failed | p90, s | Longest, s | Requests | etcd's time, against no stall |
|---|---|---|---|---|---|
| The study's run | 204 of 785 | 10.6 | 11.8 | | 3.2 times |
| The old client, without the prototype | 188 of 732 | 11.3 | 12.0 | 6,716 | 4.7 times |
| This client | 170 of 700 | 11.4 | 12.0 | 2,908 | 1.5 times |

So it was almost surely the disk. The extra processor time was the probes. A failure here is an unknown outcome, which `Metadata::commit` goes on to settle.

