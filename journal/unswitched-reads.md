# Pulls of repositories that have not switched

## The problem

About two pulls in five of the main job go to the backlog. On separate machines, where a metadata
read takes about 8 ms, they were the ones that came late. A range is allowed little more than 100 ms,
and a Xet pull of one spent all of that on round trips. Then its bytes came from the legacy hub, again
for every user, over the link that migration needs too.

## Round trips

Counted in the code, one after another, on a gateway that knows the repository. M is a metadata
read, and L a request to the legacy hub.

| Step | Before | Now | What went |
|---|---|---|---|
| Resolve | M L M M | L M | The first read only said whom to ask. The last two now run side by side. |
| Xet token | M M | none | It read the same record twice. Now the resolve's admission serves. |
| Reconstruction | M M M M | none | Alias, root, record and tombstone: the resolve has just read what matters. |
| Bytes | M M M L | L | Root, record and tombstone again. |
| **Whole file** | **6 M + 2 L** | **M + 2 L** | |
| **Xet** | **12 M + 2 L** | **M + 2 L** | |

The read that is left is the one that **fresh** needs: ask the legacy hub, and *then* see who has
authority. The read before it was never needed. A gateway now remembers whom it asked last time, and
asks there first. That is a guess and not cached authority, since the check afterwards is unchanged. If
the legacy hub has not answered in 100 ms the gateway looks anyway, because it may have been turned off.

We measured with 8 ms added to every metadata call, by a patch that was not kept: the median of 19
pulls of a small file, on an idle node.

| | Whole file, first / again | Xet, first / again |
|---|---|---|
| Before | 73 / 57 ms | 147 / 115 ms |
| With no read repeated, and the guess | 33 / 22 ms | 54 / 40 ms |

That second row has 2 M and 4 M. The rest went when the steps after a resolve began to remember it
for a second (`hub/src/download_cache.rs`), and that last change was not timed in this way. A client whose next
step lands on another gateway pays one to three reads there, and one more request to the legacy hub.

## Bytes

Strands were copied oldest first, so that each version would find its predecessor. But people pull
the newest, which therefore moved last. Three orders were built.

- **Oldest first**, as designed. It is in history up to 1132889.
- **Newest first.** A version finds its successor just as well.
- **Newest first, and by demand.** A gateway that relays a file marks its repository's jobs. Those are
  taken first, begin with that file, and may use the rate limit a second ahead of the others.

`tessera-lab bench --gbps 4 --seconds 20 --legacy-option=--total-rate=250MB` gives the legacy hub
a link of half the read load, of which migration wants half. Seeds 1, 2 and 3:

| Order | Relayed, % of all reads | Late pulls of the backlog, of 174 / 214 / 165 | Migration, % of reads |
|---|---|---|---|
| Oldest first | 20.9 / 15.0 / 8.8 | 58 / 24 / 15 | **20.4** / 24.8 / 25.0 |
| Newest first | 13.6 / 6.1 / 7.5 | 29 / 12 / 10 | 24.1 / 25.0 / 25.0 |
| And by demand | 12.3 / 2.8 / 8.0 | 14 / 4 / 12 | 25.9 / 24.9 / 24.8 |

With no limit on the link, at 5 Gb/s and seed 1, the three relayed 21.3, 13.3 and 9.1%.

The machine was busy, and the load generator itself ran 7 to 23 ms late. In the first seed the
switched repositories had late pulls too (44, 13 and 1), so part of that column is noise. The bytes
are the firmer figure. No run passed: a first pull must still cross the slow link.

**We kept demand order.** Most of the gain here is simply newest first, and in the third seed demand
added nothing. But in this benchmark nearly every strand runs at once, so demand can only shift
bandwidth. In the real estate a few thousand jobs run out of 400,000, and demand decides whether a
popular repository moves today or in a month. A scenario shows that, and no benchmark does.

What it costs:

- **Space.** 1 to 4% more was stored in the end: 2.38 / 2.33 / 2.29 GB against 2.36 / 2.25 / 2.23.
  Pushes are part of that, and we did not find out which part.
- **Fairness.** Jobs in demand go before the turns that accounts take.
- **The limit.** The migration may be one second ahead of it.
- **Metadata.** A gateway reads a repository's jobs at most twice a second while it relays from it.

### Converting a file while relaying it

This was considered and not built. It would save one copy of a file, and only when its first pull is
a whole file by the old protocol, which is one pull in four: Xet clients and hf_transfer fetch ranges,
in any order. It would also tie that user's download to the speed of conversion, put conversion on
nodes that are only gateways, and race the strand for the same chunks.

## What migration costs those who pull

The target is a p99 of at most 1.25 times that without migration. `tessera-lab measure migration-cost`
plays the main job's pulls and pushes twice, with and without it.

Each row pools three pairs of 20 s runs at 4 Gb/s, with the node, the legacy hub and the load on six
cores. The figures are p99 with migration over p99 without. Niceness is `--upload-niceness`, and 5 is
the default.

| The six cores were | Niceness | All pulls | Ranges | Pulls of what had switched | Their ranges |
|---|---|---|---|---|---|
| ours alone | 5 | 0.98 | 0.98 | 1.09 | 0.95 |
| ours alone | 19 | 1.16 | 1.12 | 1.20 | 0.95 |
| shared with compilers | 0 | **1.42** | **1.76** | **1.61** | **1.88** |
| shared with compilers | 5 | **1.55** | **1.71** | **1.68** | **1.73** |
| shared with compilers | 19 | 0.91 | 0.71 | 0.86 | 0.80 |

The target is met when there are cores to spare, and was missed twice when there were none. The last
row suggests that niceness 19 cures that. But the compilers came and went between runs, and a ratio
of 0.71 cannot be migration's doing, so those three rows show little more than how noisy this is. A
p99 here rests on about fourteen pulls. It has not been measured on a cluster, or near a node's limit.
