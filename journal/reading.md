# What a read waits for, and what it holds

## Round trips

On separate machines the late pulls were nearly all small ranges, which get little more than 100 ms, and
twice as many were Xet's. A read of metadata took 5 to 6 ms there and a GET 16 ms, so it was a matter of
counting. A Xet pull is four requests, and each asked metadata again what the one before had learnt.

The design says that a read resolves once, and that all the rest may be cached. Now it is. A resolve
leaves a note of who was admitted, of the file's hash and of its root, and starts loading the tables of
the file's first packs while the client is still busy with its token.

| Mean wait for the first byte, at 4 Gb/s on 16 machines | Before, 2 runs | After, 3 runs |
|---|---|---|
| resolve | 15.8, 15.7 ms | 13.3 ms |
| `xet-read-token` | 8.2, 7.3 ms | 0.1 ms |
| reconstruction | 15.4, 14.1 ms | 5.3 ms |
| the bytes, by Xet | 36.6, 38.5 ms | 30.1 ms |
| the bytes, by the bridge | 35.0, 32.5 ms | 25.6 ms |
| Xet pulls on time | 91.3, 92.8% | 95.1, 98.5, 95.7% |

The notes last a second, and that is the price: a URL may outlive a purge by so long on another node. The
independent check found this before we had written it down. We could close the gap by making each purge
wait out the second before it is acknowledged, but scripts purge files by the thousand, one at a time, and
a node that is cut off would go on serving anyway. [The bound is documented](../docs/reference/api.md) and
checked. A second price is that a HEAD which is never followed by a GET may load up to sixteen tables.

## Read-ahead makes queues

What stayed late was still small reads, now behind other people's bytes. A stream's window grew for as long
as its reader kept up, to 32 MiB. When the link to the storage daemons is the limit, all of that is always in
flight, and 32 MiB is 160 ms of such a link. Three runs each, in turn, at 4 Gb/s on 16 machines:

| Window, and each request | Late pulls | On time, the worse protocol | Mean GET | Gb/s for each busy core |
|---|---|---|---|---|
| up to 32 MiB, in 4 | 75 of 1,338 | 85.0, 95.9, 97.5% | 23.3 ms | 0.87, 0.97, 0.98 |
| up to 6 MiB, in 2 | 34 of 1,445 | 98.7, 98.3, 94.9% | 17.3 ms | 1.01, 0.96, 0.97 |

The ranges overlap, and most of the difference is one bad run. But the smaller window cost no processor time,
and made whole files no slower, so it is the default with S3. It does limit a lone cold stream, to 6 MiB for
each round trip: on the local cluster, from about 390 MB/s to 215, with nearly twice the GETs. That is why
`--read-ahead` exists.

So a long stream now tries (`read/readahead_limit.rs`). After six windows it doubles its ceiling, and keeps that only if
it is then 1.35 times as fast: a third can be had merely by crowding out one equal stream. Reads under 36 MiB never
try. One cold file of 768 MB from Ceph, on a busy machine, two runs each in turn:

| | Fixed at 6 MiB | Doubling while that is faster |
|---|---|---|
| MB/s | 226, 223 | 242, 322 |
| GETs for each GB | 508 | 281 |

The second column also had [huge pages](sending.md), which slow a cold node. That the ceiling stays down on a
full link is shown only by a test with a model of one, and not on separate machines.

## Ten thousand slow readers

A stream was designed to hold one batch of 512 KiB, and to read ahead only into the cache. We believed that
this made slow readers nearly free. `tessera-lab measure open-streams` said otherwise: 10,000 streams, 95% of
them at 32 KiB/s, on 4 GiB of files with a cache of 256 MiB. Each row is one run, and adds to the row above.

| | The node's peak | Waiting in its sockets | Fetched for each byte received |
|---|---|---|---|
| As designed | 7,388 MiB | 7,692 MiB | 2.65 |
| `TCP_NOTSENT_LOWAT`, a smaller write buffer, and a first window that is a fair share of the cache | **13,606 MiB** | 1,329 MiB | 0.95 |
| Decode in place, and not on a pool of threads | 5,680 MiB | 1,321 MiB | 0.94 |
| One chunk at a time for the slowest | **9,596 MiB** | 1,341 MiB | 1.08 |
| No huge pages | 3,581 MiB | 1,342 MiB | 1.03 |

Three things were wrong, and we had foreseen none.

- **The kernel made every reader look fast.** It takes up to 4 MiB for a socket at once, so the window
  opened, and what was fetched into it was evicted unread.
- **A new reader was given 8 MiB on trust.** Ten thousand times that is no cache's size.
- **The allocator held more than we did.** Twice a change that made streams hold less made the process
  larger. Chunks were allocated on hundreds of pool threads, each with its own half-empty pages, and with
  huge pages the kernel backs all of those in full.

What is left is 340 KiB a stream, so `--max-connections` bounds it. The slowest wait for bytes fell from 5.9 s
to 0.8 s, and no run had an error.

## What that cost, and a benchmark that flattered us

`measure warm-reads` first said that we serve 10 MiB ranges for *less* processor time than nginx: 1.1 to 1.3 times
its bytes for each second. That was too good, since nginx copies nothing and we copy once. Our client checks every
byte, and with so slow a reader nginx managed a third of its known 3.8 GB. Under `wrk` it had its speed back, and
**we miss the target**: about half of nginx, against 0.7. The benchmark now judges by `wrk`.

Some of that is the price of the section above. With one core for the node, four runs each on a busy machine:

| Unsent in the kernel / in our buffer | Bytes for each processor second, over nginx's |
|---|---|
| 128 KiB / 128 KiB, as released | 0.47, 0.55, 0.58, 0.57 |
| 128 KiB / 408 KiB | 0.52, 0.58, 0.56, 0.58 |
| 4 MiB / 408 KiB, the defaults | 0.50, 0.62, 0.53, 0.64 |
| 512 KiB / 408 KiB | 0.65, 0.61, 0.77, 0.64 |

The last row would more than double what a stalled stream holds, so it is used only while few connections are
open. [Sending](sending.md) has that, and the attempt to do without the copy.
