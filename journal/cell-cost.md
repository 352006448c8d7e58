# What the path to a cell costs

## The question

The local cluster is to serve 1.5 Gb/s for each busy core. **It still serves about 1.0.** Can the path between a gateway and Ceph give the missing third? It cannot, while every written byte is read back.

## Who uses the cores

This is `bb81bbad` at 20 Gb/s on 32 quiet cores. The shares are from a profile at 5 Gb/s on a busy machine.

| | Cores | In the kernel | The largest parts |
|---|---|---|---|
| Nodes | 8.0 | 42% | Sending 14%, page faults 9, SHA-256 6, receiving 6, the allocator 5, the codec 5, MD5 4 |
| S3 gateways | 4.2 | 52% | Sockets 27%, sleeping and waking 16, hashes 10 |
| Storage daemons | 3.6 | 50% | Sockets 25%, CRC 14, page faults 9, `malloc` 11 |
| etcd | 3.6 | 41% | Go's short sleeps 11%, other sleeping and waking 13, reads and writes 9 |
| Its guards, at 5 Gb/s | 0.08 | | |

We traced every request to the cell for 10 s at 4 Gb/s, with small caches. Gateways read 4,843 MB of files.

| | Requests | MB |
|---|---|---|
| Chunks for downloads, and for the hashes of Xet pushes | 1,660 | 1,830 |
| Reading back reused chunks | 395 | 945 |
| Reading back new packs | 141 | 447 |
| Tables, of which 96 were read-backs | 204 | 3 |
| PUTs | 61 | 447 |

## The floor

At 20 Gb/s, pushes and migration write 800 MB/s. By [the cost of Ceph's largest requests](engines.md#what-an-object-costs):

| | MB/s | Cores |
|---|---|---|
| Storing what is new, three times | 210 | 2.9 |
| Reading back all that is written | 550 | 2.1 |
| Fetching each pulled chunk only once, by our estimate | 250 | 1.0 |
| | | **6.0** |

Ceph takes 7.8. A node [on its embedded engines](read-cost.md) takes another 6.0 for this load. The target allows 13.3 in all, so perfect caches and requests would leave 1.3 for etcd, which takes 3.6.

## What was tried

Unless it has a link, each figure is of one run. [One patch](trials/cheaper-gets.patch), against `dba729c5`, has the three that are marked (*).

| Change | Result | Kept |
|---|---|---|
| [Admitting chunks to the cache by popularity](cache-policy.md) | Up to 17% fewer bytes missed at light loads, and no clear gain at heavy ones. | Yes |
| [A congestion window for each cell](cell-window.md) | No less work, but half the wait for a short read at p99. | Yes |
| [Caching chunks encoded](cache-policy.md#encoded-chunks-lost) | The nodes pay more than Ceph saves. | No |
| Steps of 4 MiB, not 2 (*) | 19% fewer fetches, and the S3 gateways took 3.98 cores against 3.99. **A full Ceph pays for bytes, and hardly for requests.** | No |
| `read_ahead = 12MiB` | 22% fewer fetches for each GB, and 0.99 Gb/s for each core against 0.97. Two pairs of runs on separate machines showed no gain. | No |
| Ending a step where a long run begins (*) | 2% fewer fetches for each byte. | No |
| Gathering S3's answers in the arena (*) | Copies and their page faults were 8.5 and 9.1% of the nodes' profile, against 7.1 and 9.0. We had doubted [an earlier trial](busy-cells.md#what-was-tried), which was right. | No |
| `GOMAXPROCS=1` for etcd, not 4 | 2.2 cores against 3.2, at 14 Gb/s. It is a setting of the laboratory, and so no gain of the product's. | No |
| Ceph's `malloc` keeps its large buffers | 6.1 cores against 6.3, at 14 Gb/s. | No |

Not built:

- **Tables without a GET of their own.** They are 8% of the requests, and a cold read already asks for its chunks beside them.
- **One fetch for both the hash and the read-back of a Xet push.** By arithmetic it is 2% of the bytes from the cell.
- **One read-back for a whole chain of checkpoints.** It is the only large saving, about 8% of all cores. But a later file could inherit damage from before its import began, which [we promise it cannot](unseen-damage.md).
- **A shorter first fetch.** Between zones a fetch is only half as fast again as the sending, so by arithmetic the later steps would lose what the first had gained.

Runs from which the host took over 300 processor seconds, or that shared an overloaded machine, were as low as 13% on time, and five of their transfers failed. So did one pull in each of two trials at 20 Gb/s.
