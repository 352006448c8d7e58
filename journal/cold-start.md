# The first second of a cold node

## The problem

Each change to the read and write paths had been measured by itself, mostly in processor time. Together, at `6fb3295`,
they made the embedded main job **worse than the baseline**: 31.2, 31.2 and 40.4 Gb/s on time, against 48.1, 48.1 and
44.1, in turn on an idle machine. They had made it cheaper, at 3.5 to 3.8 Gb/s for each busy core against 3.3 to 3.4,
and migration now kept its share. But one or two pulls in a hundred were late, even at 34 Gb/s.

## What it was not

We suspected each new thing, and switched them off one at a time, at 46 Gb/s. This is the share on time by the worse
protocol, for two seeds. A third is left out: its machine was kept waiting by its host, and gave from 49 to 99%.

| | |
|---|---|
| As it was | 99.3, 98.1% |
| Uploads do not read back what they reuse | 98.6, 98.3% |
| Packs go through the kernel's cache | 99.2, 97.9% |
| Migration makes up no arrears, and divides no strands | 98.2, 98.0% |
| Four times the memory for reads under way | 98.3, 98.6% |
| All four | 98.8, 98.4% |
| 8 MiB of read-ahead, not 32 | 98.6, 98.3% |

None mattered. We should have begun by asking *which* pulls were late.

## Which pulls were late

In a recorded run on a quiet machine, 19 of 21 late pulls began in the first second, and most were short ranges.
`1a9b501` did the same, with 16 of 19. In that second every byte comes from the disk, each whole file asks for 8 MiB at
once, and a range that is allowed 100 ms queues behind them. It is [the same queue](reading.md#read-ahead-makes-queues)
that we had found in front of Ceph. We had taken a local disk to be too fast to have one.

So we ran only that part: `tessera-lab bench --gbps 46 --seconds 3 --estate 30GB`, once for each cell.

| Late pulls, of about 800 | One seed | Another |
|---|---|---|
| As it was | 149 | 160 |
| 16 threads for the disk, not 64 | 267 | |
| 512 threads, and four times the memory for reads | 98 | |
| **3 MiB of read-ahead at first** | **13** | **74** |

A directory now starts at 3 MiB. That is affordable only because a long stream now doubles its window for as long as
doing so makes it faster. We did not time a lone cold stream after the change, and one of under 20 MB is probably slower.
We also do not know why the baseline suffers less. It has 512 threads, and huge pages.

## It was not enough

With that change (`617c83c`) the main job gave 40.4, 34.0 and 31.2 Gb/s, against the baseline's 48.1, 31.2 and 44.1.
Every trial that failed between 34 and 48 Gb/s had 97.7 to 98.9% on time, whatever the load. The short runs above were
single, and on a larger estate for their length, so they overstated the cure.

## Looking at the machine

We had planned to bisect. Instead we replayed one prepared estate from cold, and sampled the processors, the disk and
the kernel stacks of waiting threads every few hundredths of a second. One run showed more than all the switches had.

- **The disk is full for a second or two.** It gave 1.2 to 1.6 GB/s, and a read took 20 to 50 ms. A range needs up to three
  of those in a row: manifest, table, chunks. No setting could help, since the work has to be done. Only its order is free.
- **Migration copied nothing for a second and a half.** All 16 of the worker's places went to importing history, a
  commit at a time, while the strands that those jobs had queued waited for a place. Meanwhile 2 to 4 GB/s was relayed.
- **Threads stood in `expand_files`.** Each doubling of the table of open files waits for every processor.
- **Page faults waited for `mprotect`,** which we put down to the system's malloc growing for SQLite.

## The options

These are late pulls of 1,755, in five seconds at 52 Gb/s, one figure for each run. The machine's host was busy at
times, so compare only within a group, and trust only large differences. The bytes were reused, but always cold.

| Whose fetch goes first | Late | |
|---|---|---|
| Whoever asked first, as it was | 37 | |
| The same, with 512 threads | 28 | |
| The shortest read, with 8 MiB in flight | 18, 14 | With 4 MiB, 66: long files starved. |
| | | |
| As it was | 48 | |
| **The next byte that is due,** at 1 Gb/s for each stream | 112, 131 | Our first choice, `bc54584`. With twice the read-ahead, 410. |
| | | |
| As it was | 28, 17 | |
| **The next *end* that is due,** looking at most 64 MB ahead | 18, 18 | |
| The same, and pack writes give way to reads | **6, 7** | Kept |
| The same, looking 200 MB ahead at a slower pace | 11, 3 | We took 125 MB. |
| Writes give way, and the kernel's read-ahead is off | 22, 76 | Without giving way, 0 and 15. |

**Fair queueing was the wrong guess,** though it ran with the kernel's read-ahead off, which may have cost it too.
It shares a full disk equally, so everyone is late together. But half a file
is no use to anyone, and a long one has seconds to spare. What is due is its end (`store/src/read/deadlines.rs`).

We also expected the kernel's read-ahead, 8 MiB here, to be waste that jumps our queue. Turning it off saved a
twentieth of the bytes read and made the requests smaller. It won some runs and lost the worst ones, so it stays.

Giving strands places of their own (`hub-takeover/src/work/slots.rs`) had copying begin within half a second. That made
pulls *later* at first, because packs were now written in the very seconds when the disk was full. Hence
`objects/src/disk.rs`. In those trials a write gave way for up to 100 ms; it is now 30, so that pushes go on under
any amount of reading.

Together, as `190219e`, on an idle machine in turn with the commit before, ten seconds and new bytes each time:

| | Before (`1ee63f6`) | After |
|---|---|---|
| 48 Gb/s: on time by the worse protocol | 97.5, 99.8, 99.6% | **100, 99.9, 100%** |
| Migration, of the reads | 11.1, 24.6, 23.9% | 24.9, 25.1, 25.0% |
| 55 Gb/s: on time | 96.9, 98.1, 98.1% | **96.1, 94.9, 97.3%** |
| Migration | 17.6, 19.2, 18.6% | 23.3, 22.9, 23.6% |

The first run of the old commit was kept waiting most by its host.

## The queue became the limit

At 55 Gb/s pulls were later than before. A replay at 56 showed ranges seven times over their allowance while the disk
was half idle. One gate counted both memory and the disk, so a fetch kept its turn while it was decoded, and with 27 of
32 processors busy that took longer than the read. And once a read was late it went before every new one, which then was
late too. Now a turn at the disk ends with the read, and a late read still gives way to shorter ones.

| Late pulls of 3,599, at 56 Gb/s | |
|---|---|
| One gate (`190219e`) | 342, 39, 82, 218 |
| **Two** (`e8ddc4c`) | 35, 46, 66 |
| Two, with 32 MiB in flight, not 16 | 61, 63 |

None of these runs would have passed: that machine was slower, and migration had 10 to 15% in all of them.

The whole search then gave **52.4, 48.1 and 52.4 Gb/s**, against the baseline's 48.1, 48.1 and 44.1.

What it costs: a lone stream, written or read cold, is as fast as before within the noise. Far past saturation, at
68 Gb/s, pushes now wait for pulls, and one to five in a run were given up after 10 s.

## Smaller things

The table of open files is now grown before the node listens. SQLite syncs with `fdatasync`. Neither was timed alone.

Having our allocator replace malloc did remove the waits for `mprotect`. It also **crashed the program before `main`**
under a preloaded library that frees memory as it starts, which the fault tests' false clock does. It was taken out
again in `8457299`, so those waits are back.

We never found which commit had made the regression, and now doubt that one did. The baseline's migration is slower
still to get going, so it may have left the disk to readers by accident.
