# All disks as one cell

On Ceph, storage took 7.0 cores at 20 Gb/s, and two fifths of late pulls lost their time there. A throwaway trial with plain disk servers took 1.3 cores.
This page is about the node's half of the real thing: where a pack goes, when a write counts, and whom a read asks. [The models](own-disks-models.md) have the safety rules.

## Beside Ceph

| | An S3 cell on Ceph | The cell on own disks |
|---|---|---|
| Daemons | Monitors, a manager, an OSD for each disk, and S3 gateways | One `tessera disk serve` for each machine |
| Where an object is | Computed from its name and the cluster's map | Its key names a volume, and one record in etcd names three disks |
| A write's way | Node, gateway, primary, two replicas, and then all the way back to be checked | Node to three holders, one of which reads it back itself |
| Its checksum | MD5, about a core for each 600 MB/s | CRC-64, and a CRC-32 for each 32 KiB on the disk |
| A read's way | Through a gateway to the primary | To any holder, and on the same machine if there is one |
| A frozen daemon | Cold reads wait for `osd_heartbeat_grace`, 20 s by default and 3 s as we set it | The first read waits 0.3 s, and the first write 1.6 s |
| A write that cannot reach a holder | Waits for a new map, under the same name | Takes a new key on another volume |
| What a node needs around it | A congestion window, hedges and a standby endpoint | None of those |
| The node's send traffic | Once | Three times, which is the price |
| Erasure coding | Yes | Not yet, so three times the space |
| Whose fault a lost pack is | Ceph's | Ours |

The quick turns to another disk come from one fact: nothing is ever overwritten, and a key is ours to choose. So there is no primary, no peering and no map to agree on before a write can go on.

## The volume is in the middle of the name

A pack's name was `XX/HASH-ENDING`, and four things parse it: the collector finds the pack from its start, twins share its end, the end holds the writer's position, and a listing goes by `XX/`.
A leading folder for the volume would have changed the first and the last. `XX/HASH-vol.ID-ENDING` changes none, and a record's key needs no new field.

The store asks the bucket for a volume before it announces a key. A refusal is an error of its own, `NeedsNewKey`, which does not count against the cell.
The second key is made just as a second copy's is, with a new random part and the old ending. Changing only the volume would have been wrong: a third try could return to the first volume, and use a key twice.

## Which three disks

Three disks that are lost together lose data only if they share a volume. By arithmetic, for 650 machines of one disk each:

| Triples | Some volume is lost with 3 machines, % | With 13, % | Partners of a disk |
|---|---|---|---|
| 650: one led by each disk | 0.001 | 0.4 | 6 |
| **1,950: three** | **0.004** | **1.2** | **18** |
| 6,500: ten | 0.014 | 4.0 | 60 |
| 62,600: any, one for each volume | 0.137 | 32.5 | 380 |

Partners are the sources of a repair. At 100 MB/s each, 18 of them send 14 TB in a little over two hours, and 6 in six and a half.

**Our first plan kept the triples in a table,** three for each disk, and replaced one when a member failed. We dropped it before writing it. A machine that came back would have stayed out of every triple but its own,
and two nodes with different views of the network would have replaced each other's triples for ever. Now a hash names a leader's partners among the disks that the node can use. Nothing is agreed on, a disk that is away changes
only its own triples, and it gets them back, with their volumes still open. The only record is the latest volume of each triple.

**We thought that weighting by free space would fill the disks evenly.** With so few triples it does not: a disk is in three as a leader and in about six by chance, so some are in twice as many as others.
We simulated 300 disks with a throwaway script, one seed each. A write draws three triples, and takes one by the free share of its fullest disk. The figure is how full the cluster is when its first disk reaches 95%.

| Partners by | Triples for each leader | Weight | Equal disks | In three zones | Half of them three times as large |
|---|---|---|---|---|---|
| Rendezvous hashing | 3 | The free share | 68 | 67 | 60 |
| **Rendezvous hashing** | **3** | **Its eighth power** | **86** | **85** | **86** |
| Rendezvous hashing | 10 | The free share | 80 | 80 | 76 |
| Rendezvous hashing | 10 | Its eighth power | 92 | 92 | 91 |
| Neighbours on a ring | 3 | The free share | 92 | 52 | 52 |
| Neighbours on a ring | 3 | Its eighth power | 94 | 70 | 71 |

The ring puts each disk in exactly nine triples, but only while nothing constrains it. The steep weight costs nothing, and cannot herd all writes onto a new disk, since it only chooses among three draws.
A full disk is no failure either: it is left out, and the hash names other partners. That, and each absence of a disk, adds triples beyond the 1,950. We have not measured how many a year of failures leaves.

Choosing walks the node's list of disks in memory a few times for each pack. That grows with their number, but no call does: the table is read only by a node that writes, in the background, at ten records a second.

## Slow or dead

A timeout cannot tell them apart. One that is short enough for a pull sends every read twice in an overload: the trial hedged over half of its reads, for no gain. For writes it is worse, since each one that is given up leaves strays on two disks.
So a call that has waited 100 ms, while its disk has answered nothing else, has a probe sent. A disk is silent only while it leaves that unanswered too. A busy disk answers probes, and is waited for.
A dead one is left out until a probe succeeds, and only those who want it send probes. A disk that hangs behind a live server is the case that remains, and only it needs a timeout.

On a laboratory cluster of four disks and three nodes without caches, in a debug build on a crowded machine, with files of 300 kB:

| | Median | Worst |
|---|---|---|
| 60 pulls | 24 ms | 37 ms |
| 60 pulls from the moment that a server is frozen, twice | 24 and 23 ms | 328 and 334 ms |
| 60 pulls from the moment that one is killed | 25 ms | 40 ms |
| 20 pushes, each a new process | 0.69 s | 0.87 s |
| 8 pushes from the moment that a server is frozen | 0.60 s | 2.11 s |

## What we had wrong or left out

- **"Only packs go to volumes."** The collector's spills went to the places at first. A place sends a whole entry for any range, and a spill is read once for each of 4,096 partitions. It can also be larger than a disk takes.
  Spills now carry a volume, and are cut at 32 MiB. The cell refuses a pack's or a spill's name without a volume, so that nothing else can end up there.
- **A repair listed each cell for the pack's other objects.** On disks that asks every volume, from within an upload. Such a repair now looks only in the trash there. `check` and a restore still list, so they still find strays.
- **Rot had to be caught on the holder.** The store reads an object three times before it calls a chunk lost. A node that prefers its own disk would have read the same bad copy each time, with two good ones beside it.
  Frames with checksums turn rot into an error, on which the cell asks the next holder.
- **Chunks that an upload reuses were read back across the network,** until [holders checked them](own-disks-writes.md). In the trial, moving read-backs to the holder saved a tenth of the traffic and no processor time.
- **A deletion succeeds with two holders.** Waiting for the third would stop collection whenever a disk is away, which in a large cluster is always. What it keeps is a stray that no record names.
