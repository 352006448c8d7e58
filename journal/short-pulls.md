# Short pulls on separate machines

## The questions

Half of the late pulls [on 264 machines](264-machines.md) were of under 8 MB, and the median one was about 20 ms over. On loopback a round trip is free, so one machine cannot tell us these:

1. What does each of these gain: keeping an old hf_xet's short pulls at the front, prefetching, a lane of their own for requests' reads, asking all three etcd members, and options of the socket?
2. What happens on etcd's machines in the seventh second after a follower freezes?
3. How do `020d30f`, the start of this work and its end compare on one set of machines?

About 100 machines, with two fifths of the 264's load, are the fewest that have several fronts, two etcd groups and two cells. Then, on 264:

4. Is the main job at 30 Gb/s within a point of nginx? If not, at what load is it?
5. Do the promises hold there under faults, beside a collection that sweeps?

[Zones](zones.md), [the frozen follower](frozen-follower.md) and [264 machines again](264-machines-again.md) have the answers to all but the first.

## The first seconds are migration's

On the reference cluster, 91 of 206 late pulls had begun in the first four seconds. We suspected connections, TCP's windows, page faults, tokens and names. But
of those 91, 68 were of repositories that were being migrated, and waited for a file's check, the legacy hub or a seal. That is when most files are uncopied.
Switched repositories had 23 of their 61 late pulls in that fifth of the run, when all caches are empty and 13 throttled disks serve every byte. On 264 machines, with 64 disks, they had 23 of 102.

## What each change gains

There were 106 machines of two cores: 32 gateways, of which 10 were fronts, 6 workers, two etcd groups, and two cells of 14 daemons. The changes were [switches in one build](trials/switches-for-short-pulls.patch).
The same pulls were played at 12 Gb/s, without pushes or migration, with each row in turn, and then all again. A handful of late pulls cannot tell two rows apart, so we kept every pull's times.

| Pulls of under 8 MB, in two rounds | Xet: p90 of time over allowance, % | Late, of about 390 | All: p90 of the wait for metadata, ms | For the object store |
|---|---|---|---|---|
| As before | 86, 87 | 16, 15 | 19, 17 | 37, 40 |
| (a) The balancer gives fronts an old hf_xet's reconstructions | 83, 74 | 13, 4 | 17, 15 | 44, 45 |
| (b) That, and its short fetches, whose URLs now say so | 74, 75 | 4, 6 | 21, 18 | 42, 40 |
| (c) That, prefetching at a GET of `resolve`, at Xet's token and at a reconstruction | 84, 79 | 11, 5 | 22, 20 | 36, 39 |
| (d) c, prefetching at a HEAD too, and probing three random gateways | 69, 69 | 7, 1 | 18, 19 | 31, 34 |
| (e) c, with fronts asking all three etcd members, and reading 12 MiB ahead | 71, 67 | 1, 0 | 14, 15 | 42, 40 |

- **(a) is a change of deployment,** and no gain of the product's. A quarter of Xet's clients name no user agent. They had gone to a gateway that was sending, and that knew neither their token nor their file.
- **(c) alone gains nothing that shows.** It begins too late. (d) takes 7 ms off, so the prefetch at the token went, and the one at a HEAD stayed. A HEAD that only checks its client's cache now wastes a read of under 8 MB, four at a time at most.
- Short pulls are not steered, so the probes of (d) do not touch this table. With them, 0.49 bytes were fetched for each one served, against 0.52, and 5 and 1 long whole-file pulls were late, against 11 and 8. They stay.
- Reading further ahead changed nothing for pulls of any size, so the gain of (e) is that of the third member. Only fronts ask it, since it costs etcd half as much again for each read.

**A lane for requests' reads.** On 264 machines, 87% of all gets were background work: switches read every token of an owner, and fronts read all of an owner's repositories for each new token.
A node has two batches in flight to a group, so a resolve waited behind those. With a lane of their own, short pulls' wait for metadata in the main job was 24 ms at p90 and 32 at p97. In the next run, without it, it was 26 and 41.
That is one pair, and a third run, which had the lane and (e) on more crowded hosts, had 25 and 38.

The main jobs of that visit had 91.4 / 85.6% on time as before, 96.2 / 95.1 with (c), 95.3 / 92.0 without the lane, and 92.6 / 92.1 with (e). nginx had 99.1 and 98.8. Pulls alone, by the worse protocol, had 96.9 and 96.7 as before, 97.9 and 98.9 with (d), and 98.8 twice with (e).

**A crowd reads twice as far ahead,** because ten of 287 late pulls were of the most popular file, and waited for keepers. That gain was not measured by itself. With it and the further probes, [hardly any pull](264-machines-again.md#the-visit) was late at a keeper.

## Two copies and an early second request

With each pack in both cells, we sent the second GET after 12 ms and not 50. In two pairs of runs, short pulls waited for the object store 34 and 38 ms at p90, against 35 and 35. So that stays as it was.
Two main jobs with two copies had 95.5 / 94.4% on time, with migration at only 20.6% of the reads, and 93.1 / 90.1 with the early request. That one gave up a push of 171 MB after 10 s.

## Options of the socket gain nothing

Between two machines, more than four connections at once lose packets: 12% were sent again, and some waited for TCP's timeout of 200 ms. Eight parts of 1 MiB took 42 ms at the median and 283 at worst.
Send buffers of 512 KiB or 1 MiB and pacing to 150 MB/s did not cure that, and CUBIC did in one trial of two. One download of 4 MiB took 39 to 41 ms with each of them.
In the main job, gateways and storage daemons lost almost nothing, since their connections go to many machines.

## Not built

- **Roles by crowding.** The most crowded sixth of the load's machines had 44% of the late short pulls, since a pull wakes its client seven times and nginx's twice. But a machine's stolen time in one run says little of the next (correlation 0.06 to 0.38).
- **Fewer reads for a new token.** It reads each of its owners' repositories twice, which came to 1,100 records. Both readings are part of [a rule about rights](legacy-rights.md).
