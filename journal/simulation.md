# Simulating the real code, and checking that the checks can fail

## The problem

The Spin models prove the protocols, in a hundred lines each. They say nothing of whether our code
is those protocols. Scenarios on real processes show only the races that somebody thought of, and
the torture test cannot be replayed.

## What we built

`lab/simulation` runs the product's own store, collector, hub and migration on one thread, in
virtual time, from one seed. Only the metadata store, the object store and the legacy hub are
simulated. Any call to them may stall, be refused, lose its request or its answer, land late, freeze
its node or kill it.

We did not simulate the network, with turmoil say. Nodes share nothing but those three stores, so
each call can take effect at one instant, exactly as a step of the models does. A schedule then costs
a few milliseconds, even in a debug build.

A checker looks at the stores after every write, since a lost chunk is often put back by the next
upload before any client notices. A failure prints the command that replays it, call by call.

## Can it fail?

Each of the 19 `BUG_` switches in the four models of collection and migration can be planted in the
real code, and a test searches until it is caught. That test was the most useful thing here. The two
long stories passed every seed, and yet were nearly blind to the deepest races:

| Planted bug | First seed that catches it: long story | short race |
|---|---|---|
| `SWEEP_ALL_UNMARKED` | none in 50,000 | 586 |
| `STORED_MEANS_IMPORTED` | 12,712 | 1,472 |
| `READ_UNCHECKED` | 9,633 | 46 |
| `SWITCH_ON_STATE` | 3,841 | 1,425 |
| `ROOTS_BEFORE_PINS` | 3,635 | 1,646 |
| `REFS_UNFENCED` | 3,261 | 4 |
| `SWEEP_ON_FLAG` | 2 catches in 5,000 | 18 in 5,000 |
| The other twelve | under 1,000 | |

These need three operations on the same thing, each held at one particular step. So we added two
short races, and left the long stories as they were. In a race each node does one thing, all begin at
about the same time, and stalls fall on the calls that are steps of a protocol. Seeds change meaning
whenever the product's calls do; these are from 44c8897 and just before it.

Wrong guesses on the way:

- **A small cast and many stalls will do.** With stalls on most writes and some scans of every table,
  four of the seven bugs above were not caught once in 1,500 schedules.
- **Give each operation its own speed.** Of five bugs, three were not caught in 2,500.
- **Leave out the reads.** `SWITCH_ON_STATE` and `SWEEP_ON_FLAG` need a stall at the *read* of a
  repository's or a pack's record.
- **Any upload will do.** An upload of a part of a purged file makes a pack of its own, and so relies
  on nothing. Only a copy does, or the same bytes again.

The model lets a collector condemn anything, because its mark may be of any age. The race for a sweep
does the same. `ROOTS_BEFORE_PINS` still shows in only about one schedule of 5,000 in either story,
so the 12,000 schedules of the test command could miss a new bug that deep. Run more before a release.

The two of `reads.pml` lie in the etcd client and in etcd. Taking a majority for enough is planted in the
first, and a unit test catches it. Answering before catching up cannot be planted in the second, so a scenario
restarts each real member and looks at its first answer.

Two more bugs lie below the simulation, and real processes catch them: a skipped fsync by cutting an
ext4 disk's power (`a_skipped_fsync_is_caught`, which needs root and loop devices), and a skipped etcd
guard by an old disk (`without_the_guard_the_same_faults_lose_the_write`).

A bug can be planted only where debug assertions are on. A search of the release binary finds none
of their names, nor `TESSERA_PLANT`, nor `TESSERA_GATES`; it finds them in the debug binary.

## What it found

One bug in the product: a forwarded commit could be applied anew to a later incarnation of its
repository ([bugs](bugs.md)). After that was fixed, 800,000 schedules broke no promise. Each round
had new seeds, a quarter for each story, while the write path and migration were being changed:
400,000 on 44c8897 and just before it, 200,000 on d23f27b, 100,000 on 9827b26 and 100,000 on e007286.

One failure was the story's own. Its first draft let a seal's patience be 1,000 s, and then gave the
migration 120 s to finish behind a dead worker's seal. The patience is now 10 s at most.

Damage, healing, false answers and restores [came later](missed.md).
It does not cover HTTP, the engines themselves, peers, clock jumps, or large
files, and so neither packs that fill on disk nor imports that wait for each other. Those are left to
scenarios and the torture test.

## Fuzzing

`lab/fuzz` has one function for each family of parsers, which checks answers as well as panics. The
tests give each 3,000 random changes of well-formed inputs. `cargo xtask fuzz` runs the same functions
under libFuzzer and AddressSanitizer. Seeds come from our encoders, so no corpus is checked in.

Two choices mattered. The pack target mends the table's checksum first, or no input would get past
it. And commits, ranges, batches and signed URLs are reached through the real router, over a seeded
store, so their parsers stay private and any 5xx or wrong byte is a failure.

One guided run of 15 minutes, on a busy machine, found nothing:

| Target | Checks, beside panics and hangs | Inputs | Edges covered |
|---|---|---|---|
| `pack` | What can be read survives compaction | 712,570 | 994 |
| `codec` | Any input comes back from the encoder | 300,349 | 1,031 |
| `manifest` | Pages round-trip; the index finds each | 1,088,399 | 786 |
| `xorb` | The same chunks however the body is cut | 313,269 | 697 |
| `shard` | Possible terms only; a round trip | 1,115,258 | 659 |
| `signed-url` | Only the text that was signed is good | 360,897 | 2,065 |
| `legacy-answers` | Order, names and lengths are as promised | 105,057 | 16,657 |
| `requests`, three processes | No 5xx; ranges are exact | 199,834 | 43,651 |

Edges include those of libraries. The router is dear under the sanitizer, so `requests` is the least
explored for its size, and its coverage grew by 3% in the second half; the parsers of commits and ranges have
property tests of their own too. The guided run uses the best SIMD kernel that the processor has, and
a property test compares them all.

## Own disks

The story `disks` runs the real holders, cell, repair and keeper of the places on five to seven machines. Every call to a disk passes through its caller's link, and each server has a link of its own.
Machines are killed and drained, all lose power, and up to two are lost, emptied, put back, rotted or robbed of their last writes. After every write, each acknowledged object must be on every complete holder that has come to no harm.

The other stories have no background work, so a stall of three days costs nothing. Here the workers ask the disks every half second. So the storm is cut off after 30 s, and everything is stopped for the eight days in which late calls land.
A schedule still makes some 7,000 calls, and the tests run a thirtieth as many as of the others.

Its first 11 schedules showed two faults, neither of which lost anything:

- A disk that got a new id did not offer a copy whose record had not changed, until its next comparison half an hour later. The check that no pack is left on any disk found it.
- A repair whose keeper failed, but was not yet taken for silent, ended as done and began again at once, a hundred times a second. No check found that; it showed in the same trace.

Two failures were the story's own. It harmed one machine twice, and so made files without their record. And it rotted the only copy of a write that had failed, which holds a repair up as it should.
1,000 further schedules then passed, from seeds 126 and 1,000 on, before the check on old disks was added.

Seed 2009 then found [a repair that did not end](bugs/volume_stays_unsettled.md).

At first three planted bugs escaped it, since each harms nothing until further faults follow. So it now checks the rules themselves, as the models do: an entry has been synced on three machines when it is acknowledged,
and no disk takes a write after it has said that it is sealed. A disk that loses its last writes also loses its seals, is sent writes that have slept, and may find its partners kept down.

| Planted | Schedules of 150 that catch it |
|---|---|
| `BUG_AGE_UNCHECKED` | 36 |
| `BUG_TRUST_OWN_SEAL` | 19 |
| `BUG_TWO_ACKNOWLEDGEMENTS` | 12 |
| `BUG_SEAL_ONLY_IN_RECORD` | 10 |
| `BUG_ONE_LISTING` | 4 |
| `BUG_OLD_LIST_IS_SERVED` | 0, so it is left to the schedules of `crates/places` |

Four of the first 3,000 schedules then failed (243, 324, 1667 and 1856), each with a file left on a disk. An old disk had offered its copy under a new id, and a repair that had not yet heard of that id dropped it without an order to erase.
The disk offers the copy again within 30 marks, but the story had not waited for that. It now waits until no disk has a file of a volume that does not name it, and fails if that takes over ten minutes.
One of the next 3,000 (4005) left a copy that a repair had made just as a collection deleted its object. Only such a late copy earns a second collection before the check. Seeds 100,000 to 102,999 then passed.
On a later commit, seed 200659 had a deletion break off and leave only a rotten copy of an object in the trash. A repair waits for the next collection then, as its model says, and the story ran none while it healed. It now runs one after a minute, if a disk has rotted and an unsettled volume has trash. The next 3,000 seeds passed without that.

Its two tests took 216 and 304 s while every owed object was audited after every write. Now a volume is audited again only if its record has changed or something was deleted from it, and a schedule takes 0.4 s of one core. The story has no restore.

`tests/many_disks.rs` counts calls instead:

| Calls to disks, and to the metadata | 10 disks | 1,000 disks |
|---|---|---|
| 20 uploads of 100 kB | 60, 187 | 60, 195 |
| Their downloads at another node | 40, 55 | 40, 60 |
| A log's entry | 10, 0 | 10, 0 |
| An idle worker's minute | 315, 20 | 315, 20 |

A node's start reads both tables, and the one worker that leads asks every disk. Those do grow, and are not counted.
