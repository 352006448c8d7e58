# Why idle disks were slow

## The problem

[On 500 machines](where-the-time-went.md) the disks were 5% busy. Yet waits for disk servers were 23% of a push's time, and most of the 31% that cold reads took of a pull's.
Each of 275 nodes calls 227 disk servers, so most calls are among the first on their connection. Loopback shows nothing of what that costs.

So we built [a network](trials/chain-of-holders.patch) like those machines': a tunnel in user space, a round trip of 8 ms and packets of up to 60,000 bytes. Behind it, 227 real servers keep their objects in memory.
One node makes one call at a time. The machine had a load of 40 to 130 on 32 cores throughout, so trust the counts and the large differences. **None of this has been timed by itself on separate machines.**

A read needs two round trips on a new connection, and one on an open one. **A megabyte took seven.** Linux begins with a receive window of 64 KiB, which there is one packet, and doubles it every round trip or two.
A short call first, such as a table or a question about the load, made it no better and often worse: 4 MiB then took 103 ms.

## What each change gains

These are the means, in ms, of three runs. A writer starts cold and stores five packs. A reader fetches a table of 45 kB and then some chunks, from 30 packs.

| | Before | Wide windows | And the change below |
|---|---|---|---|
| Store 300 kB | 64, 68, 65 | 31, 34, 30 | Own machine: 23, 25, 22 |
| Store 2 MB | 233, 229, 212 | 52, 56, 58 | 37, 44, 41 |
| Its packets; new connections; MB on the network | 413; 10.7; 6 | 268; 8.3; 6 | 124; 1.2; 4 |
| Store 20 MB | 690, 345, 404 | 191, 201, 214 | 161, 169, 179 |
| Read 200 kB | 52, 50, 52 | 33, 35, 34 | Open connections: 25, 25, 27 |
| Read 1 MB | 90, 89, 89 | 43, 43, 44 | 33, 35, 35 |
| Its packets; new connections | 64; 1.9 | 44; 1.8 | 36; 0.8 |

**Wide windows.** Both ends of a connection to a disk server, and a gateway that asks a keeper, begin with 2 MiB. `SO_RCVBUF` gains the same, but most kernels cap it at 208 KiB, and it ends all later growth.
Setting a low-water mark and taking it back has neither fault. A gateway widens a client's connection to 1 MiB only after accepting it, and only while under 512 are open, since strangers could otherwise fill that much on each.
In a prototype, an upload of 1 MiB then took 48 ms against 68, and 37 with a wide listener.

With packets of 1,500 bytes this gains **nothing**: the sender's slow start binds first, and a megabyte took 74 ms either way. With real files most reads are on open connections anyway. It is for short transfers on networks with large packets.

**Open connections.** A holder that had never been read looked quicker than one that had, so a pack's chunks were asked of another holder than its table. A holder without an idle connection now counts as two handshakes slower.
By itself that took the read of 1 MB from 89 ms to 62 to 66. It does not depend on the size of packets.

**The writer's own machine.** While its disk is idle, a writer chooses among the three triples that this disk leads. One copy stays on the machine, and the others go to six disks whose connections stay open.
These triples are among those that all nodes use, so the chance of losing a volume is the same, and the rule of [`volume.pml`](../models/volume.pml) is untouched. None is preferred that has a disk with under 95% of the mean free share.

A long file would then lie on seven disks, and [few disks were swamped before](own-disks-writes.md). So the preference has an allowance of 2 MiB/s and one full pack. **At real sizes it serves small files and commits, and hardly any of a checkpoint or of migration.**

**Priority.** A disk server takes a niceness of -10 if it may, and asks for turns of 0.5 ms. A small program woke six times for each call, beside four busy threads on two cores:

| Its wait for a core, µs | Neither | Niceness | Short turns | Both |
|---|---|---|---|---|
| Mean; p90 | 3,484; 9,188 | 1,190; 6,098 | 1,959; 5,625 | 266; 218 |

That was one run each, with turns of 0.3 ms; 1 ms gave 342. Real servers beside the same threads waited for a core 3.8 to 5.7 times as long as they ran, and now 1.1 to 1.6 times, in nine pairs of runs.
Inside them a read took 0.7 to 0.9 ms against 1.0 to 1.6, and a write 3.6 to 5.2 against 5.2 to 8.3. **A whole pull showed no gain,** at 15 to 21 ms against 12 to 19. The inspection of chunks keeps the usual niceness.
A node's background work already gives way, and we left it so.

A pack's checksum also no longer waits in the background, behind the coding of other packs, and a disk server grows its table of files at the start. Neither was timed.

## The lanes

[A lane to S3](bugs/distant_s3_gets_one_pack_at_a_time.md) cannot tell a store that limits each connection from a slow link until a call ends. It now begins open. If a write has taken 30 s, it narrows for good, and all writes start again in turn.

| Six uploads of 60 MB: seconds until the last, one run | `673b733c` | Always narrow | Open at first |
|---|---|---|---|
| 5 MB/s for each connection | 17 | 39 | 17 |
| 5 MB/s for all | All fail after 125 | 78 | 112 |

So a slow link loses 30 s once for each start of a node. Watching how far each body has been sent would avoid that, but the S3 library does not show it.

The disks' lanes stay. Six nodes sent 7 files of 40 MB and 60 of 1 MB to four fresh disks of 100 MB/s, three times. Without lanes and with them, the long ones took 1.0 to 1.2 s, and the short ones 97 to 119 ms at the median.
Only the slowest short one differed: 219 to 269 ms without, and 206 to 522 with.

## Disks that are asked for too much

Three gateways read from four disks that were held to a rate, for reads and writes together. Clients never gave up.

- At 50 MB/s each and twice that demand, in pulls of 8 MB, the disks sent 87% of what they could. Admission held a third of the pulls, and with the caches' help 131% of that capacity was served. That was one run.
- At 10 MB/s they still sent 78 to 82%, but only 28 to 63% reached pulls that ended within the run. Admission passes pulls under 1 MiB, and takes a download of under 1 MB/s for a stalled store. All pulls then advance together, in ever smaller steps. **That stands.**
- Migration took its half of such disks, whatever the pulls needed. Now a write that no request waits for is marked. After a read has taken 250 ms, such writes pass one at a time, at 2 MiB/s at most.

| Pulls ask for 60% of the disks, beside migration | Before | Remembering a slow read for 1 s | For four times its length |
|---|---|---|---|
| Served in the last 14 s of 50, % of the disks | 38, 37, 29 | 57, 61, 73 | 57, 73 |
| Written in the last 20 s | 36, 34, 35 | 27, 27, 21 | 23, 15 |

Writes that had their memory before the first slow read still go through, which here took 15 s. To hold them later would let them keep that memory from clients' uploads. Those uploads give no way, and took half of the disks too.
A waiting read is offered to the other holders four times a second, which made up to twelve declined calls for each read.

## What lost

| Option | Result | Why not |
|---|---|---|
| [Holders pass a pack on as it comes](trials/chain-of-holders.patch), in a prototype with links of 200 MB/s | 2 MB took 86 to 98 ms against 61 to 71. 45 MB took 334 against 730 to 754, and 488 to 517 with one copy at home. | It pays only for long packs, whose pushes have time to spare. The cluster moves as many bytes, and workers' copies would move to the gateways' machines, which are the busy ones. Holders that wait for each other's memory could also deadlock. It is what to build if one writer's link binds. |
| One wake-up for each 512 KiB received | 1.7 wake-ups for a MB against 9 to 13, and 0.24 processor seconds for a GB against 0.37 | We estimate the tunnels at 5 seconds for a GB. [It had lost on loopback too](node-cost.md). |
| Larger writes to clients | Not tried again | Nine tenths of the bytes [already go in calls of over 256 KiB](node-cost.md). |
| CUBIC or Reno, on machines that stand still for a quarter of the time | 4 MiB took 39 and 37 ms, against BBR's 38 | We had guessed that BBR would take the pauses for a slow link. |
| Smaller segments, so that a client's own window grows sooner | 1 MiB took 50 and 68 ms, against 51 | |
| Reading the own machine's disk without a socket | Not built | Loopback passes no tunnel. It would spare two copies, or about a tenth of what a remote read costs. |

## What stands in the way

A client's window starts as narrow as ours did, and only the client can change that. In a small main job on this network, a short pull spent 37 ms of its 100 there at the median, and 12 at the disks. nginx pays the same.
Connections to the legacy hub, to S3 and to keepers under TLS are opened by libraries that do not show their sockets. A larger default in `net.ipv4.tcp_rmem` should widen those too.
