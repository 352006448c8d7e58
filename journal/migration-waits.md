# What a pull waits for during a migration

## The problem

[On 264 machines](264-machines.md), half of the distance to nginx was migration's own waits. We read the late pulls of five runs one by one. These are typical, in milliseconds:

| Pull | Took | Allowed | Of which |
|---|---|---|---|
| 66 MB by Xet, not yet copied | 1,184 | 1,154 | The file's check 656, and only then sending 433 |
| 128 MB, the same | 2,620 | 2,144 | The check 2,171, which is 59 MB/s |
| 103 MB, the same | 2,498 | 1,756 | The check 1,925, metadata 245 |
| 14 MB as a whole file | 415 | 325 | The legacy hub 261, sending 94 |
| 0.8 MB, during its repository's switch | 128 | 112 | The seal 50, metadata 47 |

The floor is one pass of the file over the slower link, with sending overlapped. Two machines there are joined by two tunnels of 150 MB/s, so a reading had a fifth to a third of what its link could give.

## More connections were slower

We had meant to read in more ranges at once. But a reading already began with 4, and added one for each quick part, up to 16. Our guesses were that the import took the processors, or that a worker's stalled
connection was slow to wake. Only separate machines could tell, so two of them ran a script for two minutes. It fetched 64 MiB from the legacy stand-in, three times in each way:

| Connections | MB/s in parts of 4 MiB | The slowest part, ms | MB/s in parts of 1 MiB | The slowest part |
|---|---|---|---|---|
| 1, in one part | 157, 150, 158 | | | |
| 2 | 182, 270, 280 | 68 | | |
| 4 | 245, 260, 247 | 273 | 256, 312, 237 | 69 |
| 8 | 165, 166, 140 | 401 | 200, 117, 131 | 314 |
| 16 | 160, 164, 173 | 409 | 180, 148, 169 | 351 |

Over the whole probe the hub's machine sent 12% of its packets again, with about 60 timeouts of 200 ms. The hash needs its parts in order, so each timeout stops a whole reading.
But a bucket that gives 100 MB/s on each connection does need 16. So a reading now doubles its connections for 0.3 s, and keeps them only if that was 1.3 times as fast. It does not try if it would end within 0.6 s anyway.

We passed over comparing each part's time with the quickest seen, as TCP Vegas does with round trips. A bucket's times vary severalfold by themselves, which would look like a full link.

The first form failed an existing test, at 5.6 s against 4. By the time of the trial, the reading's blocks had taken all of its memory, and no more parts could be asked for. They now leave 16 MiB.

## Sending during the check

| Option | Outcome |
|---|---|
| Offer no Xet for an uncopied file | Not built. Releases before 1.18 would finish and cache [a partial file with holes](xet-on-branches.md), and none fetches over 50 GB without Xet. |
| Begin the reading at the resolve | Not built. It saves three round trips, but the library resolves every file that it already has, and each would be read outside the rate limit. |
| Let all fetches but the last end before the verdict | Not built. hf_xet may cache a fetch that ends well, and the last may be served by another reading than the first. |
| Longer segments for uncopied files, so that four fetches cover more | Not built. It would suit only the benchmark's sizes, and clients hold a segment in memory. |
| **Send each fetch as it is read, and hold its last 128 KiB** | Chosen. It overlaps as many segments as the client fetches at once: 64 MiB, in the benchmark. |

[We had rejected this](one-reading.md#the-options), because a reading's owner may die after sending wrong bytes, and the next reading be sound. So the gateway keeps a BLAKE3 hash of what it has sent. If the reading is lost, it takes the whole
range from the next one, and goes on only if the start is the same. `models/reading.pml` has both rules.

It rests on hf_xet discarding a fetch that breaks off. A scenario spoils the first reading and mends the file for the retry: 1.1.3, 1.2.0, 1.4.3 and 1.9.0 all end with the right bytes in their caches.
Plain ranges still wait before their first byte, since a reader may use the start of one and hang up.

## What each change gains

All were switches in one release build ([the patch](trials/switches-for-migration-waits.patch)), run in turn three times. Figures are MB/s, as harmonic means over the files.

First on one busy machine. The hub gave 40 MB/s on a connection and 100 in all, after 5 ms. The client took 100 MB/s on each. Files had 14, 30, 66 and 145 MB. The floor is 100, and a long pull is on time from 62.5.

| | Xet | Whole file |
|---|---|---|
| No change | 61, 61, 60 | 64, 65, 65 |
| Only sending during the check | 66, 67, 66 | |
| Only parts of 1/32 of the file, and not of 4 MiB | | 66, 68, 68 |
| Only the trial of connections | | 67, 66, 66 |
| All three | 74, 75, 75 | 75, 75, 75 |

Then the check alone, between two separate machines, for ten files of 14 to 171 MB that were stored as they were read:

| | MB/s |
|---|---|
| No change | 120, 114, 103 |
| The trial of connections | 153, 169, 130 |
| That, and shorter parts | 170, 109, 135 |
| That, and the import waits for the verdict | 91, 219, 117 |

Shorter parts do not speed the check up. They stay because parts that arrive together are sent one after another, so less is left to send at the end. Delaying the import shows nothing through that noise, and was not kept.

**A worker's parts** had 32 MiB, and a pull that joined its reading got the rest of one on a single connection. They now have 4 MiB, and grow only while each is copied in half a second.
With 40 MB/s on a connection and no total limit, checks of files that a paced worker had begun went from 157, 184 and 194 MB/s to 227, 231 and 226. The slowest file went from 78 to 163.
**With the total limit it lost,** 62, 61 and 61 against 67, 64 and 66, probably since a long part lies ready in the socket's buffer. There the first pull had only 33 to 36 MB/s either way, which we did not trace.

**The count of a download's parts** is a commit for which its four fetches contend, and the check began after it. Now only a part that goes unchecked waits for it. This was not measured by itself.

## Reads through a seal

A read waited for a seal because the legacy hub may show it a commit that landed after the switch's listing, and is then dropped. That cannot be so if it shows the head of `main` that has already been imported, unless a late write
took the branch back there. Only a forced push or a deletion can, and both leave a record first. So a resolve or a revision of `main`, or of that head's id, now goes on if it finds neither record.
`models/sealed_reads.pml` has the rule, and fails without any one of its three conditions. Our first form took `main` for undeletable, which is not so on a hub with another default branch.

One client repeated a HEAD through each of twelve switches, with 20 ms for each request to the legacy hub. A switch's delay is its slowest HEAD less the median. The machine was busy.

| | The median switch, ms | The worst |
|---|---|---|
| Waiting | 83, 78, 77 | 98, 87, 93 |
| Going on | 26, 25, 2 | 31, 29, 24 |

Other reads still wait, and so do these if `main` has moved since the last pass. The rule vouches for the commit only. A change of settings that crosses the switch, and whose sender is told so, can be seen by such a read.

## What is left

- **A range of 8 MiB or more** of an uncopied file still ends only after all of the file has been read. It is late unless the file is short. Nothing but [sending it unverified](bugs/huge_file_ranges_unverified.md) would change that.
- **Short ranges** are relayed on one connection, and some wait 240 to 300 ms, which looks like one of those timeouts. Asking again after a short silence would save about 150 ms, and leave most of them late. Not built.
- **Forwarded pushes, and the legacy hub's round trips,** were left alone. In the first run at 30 Gb/s, 62.7% of forwarded pushes were on time, and 64.1% of the others. The report's only line for the hub is 0.02 of late pushes' allowance.
  A short pull waited 3.8 ms for it in a resolve at p99, and 6.1 in a revision, against 28.6 and 18.5 for the metadata.

The recorder also found that a node took 163 s to stop. Another node's worker was waiting there for an import, which kept to a low rate, and that call counted as a request in progress. Such calls now end when a node drains.
