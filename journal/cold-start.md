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
single, and on a larger estate for their length, so they overstated the cure. **The regression stands.**

Next we would bisect from `b74be96`, counting late pulls by the second in which they began. The arena, the larger socket
buffers and the allocator's settings were never switched off. And we would let short reads pass long ones at the disk.
