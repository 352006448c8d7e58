# Popular content on own disks

## The problem

[On 256 machines](machines-on-disks.md#256-machines), 8% of pulls were given up, and they gathered on one repository. The main job's sizes say why, and that it gets worse.

| By arithmetic | 124 gateways, 54 Gb/s | 480 gateways, 250 Gb/s |
|---|---|---|
| A gateway's cache of chunks; of blocks, which it keeps for others | 51 MB; 9 MB | 62 MB; 11 MB |
| A front's cache | 15 MB | 18 MB |
| Pulls of the first repository, whose files have 41 MB | 1.2 GB/s | 4.3 GB/s |
| Of the third, whose files have 142 MB | 1.3 GB/s | 4.8 GB/s |
| Of the one file that gets half of all pulls in the mode `hot` | 3.4 GB/s | 16 GB/s |

A pack's three disks give 0.3 GB/s, and a gateway's link 0.25. So there were three faults, and not one.

- **Caches cannot help much.** The third repository's files fit in none, and no front holds the first's. Steering does send a pull to its chunks, but a popular repository needs more links than its six homes have, so many pulls go to cold gateways. Neither was changed.
- **Few reads were shared.** Only a crowd that probes had seen went through keepers.
- **A keeper was worse than the disks.** It had a whole pack of up to 64 MiB, with one link, and a cache a seventh as large as that pack. Whoever waited 2 s for it then went to the disks too.

## The design

1. **A gateway only offers a read to the disks.** If all three holders decline, it asks keepers, and goes straight there for that object during the next second. Tables, manifests and guesses are offered too. So it is keepers that wait in a disk's line, once for all their askers.
2. **A strained disk declines repeats** before it is behind. It is strained for 2 s once 40% of about its last 16 callers have found it behind. A repeat is a read of bytes that it was offered in the last 2 s. Neither needs the disk's speed.
3. **Each stripe of 1 MiB has its own keeper,** which is never a front. A pack then has dozens of links and caches. Objects in S3 keep one keeper and the old requests, so nodes of 0.3 agree with these.
4. **A keeper sends 8 MiB of one stripe in 250 ms,** and names a relay to each further asker, another for every 8 MiB. Relays fetch from the keeper, through a tree of eight branches, so the disks still send the stripe once.
5. **A keeper that fails is replaced by the next,** on which its askers agree. A gateway reads the stripe itself only after three have failed. The first gets 60 ms or four times the usual delay to show that it is there. One that is there gets 10 s to send, since it is probably in line at a disk.
6. **A disk server declines an offer when it has no turn free,** and drops a waiting read whose caller has left. An offer used to [queue for its refusal](bugs/an_offered_read_queues_to_be_declined.md).

A node keeps connections open to about 512 keepers at most. Requests for blocks are signed as before, and the gateway that sends a chunk still checks it.

## The model

`tessera-lab measure popular-content` runs the real store, caches, keepers, volumes and holders in virtual time, with the main job's estate, schedule and share of caches. Links carry 2 Gb/s, and disks have an allowance of 10 MiB for each 100 ms.
Processors, metadata and new connections cost nothing, steering is a stand-in with the same costs, and there are no pushes. Only the 16 most popular repositories are pulled, and the others take 30% of each disk. With `--stalled 15`, each machine's link stands still for about 15% of the time.

"Before" is the same build with items 1 to 5 [switched off](trials/switches-for-popular-content.patch), by `OFFERS=0 STRIPES=0 REPEATS=0`. That patch and these runs are of `e0efef17`, with `--repositories 16 --stalled 15` and seeds from 11 on.

| | Given up | On time, % | p99, s | From disks, for each byte served | The busiest disk, MB | The busiest keeper, MB |
|---|---|---|---|---|---|---|
| 124 gateways, `--seconds 4`, about 730 pulls: before | 0, 0, 0 | 71, 75, 75 | 4.9, 5.0, 6.7 | 0.58, 0.52, 0.58 | 484, 497, 592 | 720, 794, 585 |
| After | 0, 0, 0 | 95, 96, 95 | 1.9, 1.4, 1.5 | 0.41, 0.42, 0.36 | 231, 226, 182 | 77, 52, 89 |
| `--gateways 480 --disks 460 --gbps 250 --seconds 2`, about 1,450 pulls: before | **215, 187** | 54, 55 | Over 10 | 0.62, 0.64 | 801, 818 | 2,000, 2,402 |
| After | 0, 0 | 89, 88 | 2.0, 1.9 | 0.21, 0.23 | 149, 148 | 178, 123 |

The model is kinder than real machines: in 4 s at 124 gateways it gives up no pull, even before. At 480 the third pair was not run.

## What each change gains

Each row is one run, of a build with item 2 in its first form, which is described below. The seeds differ between the groups.

| | On time, % | From disks | The busiest disk, MB | The busiest keeper, MB |
|---|---|---|---|---|
| 124 gateways, no stalls or other reads: before | 92 | 0.46 | 412 | 267 |
| With offers, stripes and relays | 100 | 0.42 | 323 | 33 |
| And repeats declined | 100 | 0.31 | 215 | 90 |
| 124 gateways, stalls: the first keeper gets 400 ms | 91.5 | 0.23 | 126 | 141 |
| **60 ms** | 95.6 | 0.25 | 131 | 131 |
| 30 ms | 95.4 | 0.24 | 142 | 144 |
| 400 ms, and a slow keeper is never passed over | 91.9 | 0.23 | 138 | 175 |
| 400 ms, and every download reads twice as far ahead | 91.0 | 0.25 | 130 | 143 |
| 400 ms, and blocks get 40% of each cache and not 15 | 89.5 | 0.26 | 133 | 165 |
| 400 ms, and steering's crowds are ignored | 92.4 | 0.25 | 142 | 139 |
| 480 gateways, stalls | 95.0 | 0.16 | 86 | 150 |
| With no repeats declined | 94.8 | 0.28 | 200 | 127 |
| With 85% of each disk taken by other reads | 84.6 | 0.13 | 69 | 166 |
| With `--hot-file --frozen 8` | 77.2 | 0.09 | 101 | 238 |

None of these gave up a pull. The tests in `lab/simulation/tests/popular_content.rs` show the other parts alone, on the last build:

| | With all | Without |
|---|---|---|
| Offers: short pulls at 60 fronts read from the disks | 85 MB | 575 MB |
| Stripes: the busiest keeper of a crowd of 120 sends | 33 MB | 770 MB |
| Relays: the keeper of one stripe that 300 fronts want sends | 14 MB | 149 MB |

## What we had wrong

**That a disk which has been behind is short of speed.** At first, one caller who found a disk behind made it strained for 10 s, and a gateway remembered a refusal for 5 s. On 256 real machines with crowded hosts, keepers then carried as many bytes as the disks,
which had room at 17 MB/s each. 885 late pulls lost most at a peer, and 209 at a disk. Probably every disk was always strained. The model's disks never stall, and its keepers need no processor, so it had not shown this.

Items 1 and 2 now have the values above. In the model at 124 gateways, keepers send 0.09 to 0.21 bytes for each one served, where they sent 0.26 to 0.32. At 480, 88 to 89% of pulls are on time, where 95% were, but with other seeds: the two forms never ran on the same one.

## Limits

- A gateway with `--cache-disk` fills it without offering, so each such gateway reads popular bytes from the disks once.
- A pack in S3 still has one keeper.
- A read that has begun at a disk is not dropped, and up to 32 have.
