# A congestion window for each cell

## The problem

On the local cluster, most late pulls lose most in a GET, and [a GET's time does not depend on its size](busy-cells.md#it-is-the-processors). A gateway sent its cell all that it had memory for: 6 to 32 MiB ahead of each long download,
and every read-back. A long download has a second to spare. A short one has 100 ms in all, and waited behind the others.

## The options

| Design | |
|---|---|
| A hard limit, `read_depth` | 12 MiB gave 98.0 / 95.9% on time at 20 Gb/s, against 92.5 / 91.4. With another seed and machine, 8 MiB gave 83.6 / 75.0 against 80.3 / 73.5, and a pull failed. As a default it would cap a far bucket, and requests to one frozen disk would stop all others. |
| [Limiting only background work](busy-cells.md#two-designs-that-lost) | It had lost: migration fell by half. |
| **A limit for which a fetch waits at most a quarter of the time until it is due** | Chosen. A read of 1 MB waits 2 ms at most, a read-back 100, and a long download 250 or so, or less as it falls behind. |

The cell gets the same requests, in another order. This saves no work.

## What it gains by itself

`bench --cluster --gbps 17 --seconds 10` on 32 quiet cores, with one release build and a switch. The window was fixed at 8 MiB. Seeds 7111 to 7113, each first without and then with.

| | Without | With |
|---|---|---|
| % of pulls on time, the worse protocol | 68.8, 87.7, 94.4 | **96.3, 99.2, 94.4** |
| Late pulls | 262, 119, 43 | 34, 8, 39 |
| A short pull's wait for its chunks at p99, ms | 224, 259, 212 | 93, 75, 115 |
| % of pushes on time, the worse protocol | 10, 18, 67 | 28, 64, **37** |
| Migration, as % of the reads | 18.9, 20.9, 21.8 | 20.9, 20.7, 22.8 |
| Gb/s for each busy core | 0.90, 0.89, 0.93 | 0.93, 0.98, 0.94 |
| Processor seconds that the host took | 73, 40, 2 | 6, 44, 1 |

Much of the first pair's gap is the host's. On the quietest host, the wait halved and as many pulls were late as before. At 20 Gb/s, one run had 82.0%, between two without it of 65.7 and 73.5.

## Making it safe for other cells

8 MiB suits a cell that answers in 5 ms and is full. So the width follows the cell's *quick time*, within which a twentieth of its fetches end. Its least is in proportion to that time.
Above that it grows by half of each fetch that found it full and took under four quick times, and shrinks by each that took longer.

Our first version learned the quick time from every fetch. In a test with a lasting queue, the window then grew without end: a wider one made every answer slower, which made slower answers count as prompt. Now only fetches that found room count.

This window, which ships, was measured **only in a debug build,** at 14 Gb/s, with seeds 7121 to 7123 in turn. The host again favoured it.

| | Without | With |
|---|---|---|
| % of pulls on time, the worse protocol | 76.2, 98.4, 99.8 | 95.1, 99.5, **99.4** |
| A short pull's wait for its chunks at p99, ms | 285, 83, 61 | 124, 48, 46 |
| Processor seconds that the host took | 153, 15, 11 | 25, 3, 2 |
| `measure far-bucket`: MB/s with 30 ms to the bucket | 309, 325, 323 | 328, 319, 306 |

Fetches through a keeper or the disk cache pass the window by, since their times are not the cell's. So without steering it orders only read-backs.

**It should do nothing on [264 machines](264-machines.md).** A gateway there fetches 30 MB/s, and seldom has 8 MiB under way. It helps where few gateways can fill a cell.
