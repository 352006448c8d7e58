# What a write costs on own disks

A disk server's writes took three times the processor time of the bare system calls, and at 30 Gb/s pushes and migration waited for the disk servers. On separate machines, each server's link carries its share of all storage traffic beside its pulls.
So we counted what one pack costs, in passes over memory, in bytes on disks and links, and in syncs.

The machine had a load of 60 to 150 on 32 cores. So these are counts and processor seconds, and say nothing of what is on time.

## Passes over memory

A profile of writes had a quarter of the server's time in checksums, 22% in copying into aligned memory, and 24% in receiving. The checksums are quick, but each pass came after the object had left the processor's cache.

| Option | Why not, or why |
|---|---|
| The writer sends the frames, and the server checks them in place | It saves the copy, but the check is still a pass over cold memory. |
| **The server receives each 32 KiB into its place in the file, and sums it at once** | Chosen. The disk takes the file from where it lies. It costs one `recv` for each frame. |

`tessera-lab measure disk-server --bytes 1GB`, with release builds in turn. Both still read every object back here, so this is that change alone.

| Core seconds for a GB | Before | Its floor | After | Its floor |
|---|---|---|---|---|
| Write, 8 MiB | 0.95, 0.91, 0.99 | 0.29, 0.24, 0.32 | 0.69, 0.70, 0.54 | 0.27, 0.28, 0.21 |

## Bytes on disks and links

| For each stored byte | Before | After |
|---|---|---|
| New: across the network | 3 | 3 |
| New: read back from a disk | 3 | 1 |
| Reused by a whole file or an import: across the network | 1 | 0 |
| Reused by a Xet upload | Read for the file's SHA-256 | The same |
| The disks' scrub, across the network | 0 | 0 |

**One read-back.** The design asks for one, and the code had made three. The writer now draws the holder. Wrong bytes at one of the others are then like rot: a read or the scrub finds them, and `volume.pml` counts them among its two faults.
A cause that all three share still fails the write. A disk that has failed one read-back reads everything back from then on.

**Reused chunks are checked by a holder.** It could have checked only its frames, which would also have saved decoding them. But frames show only that the bytes are those which were sent.
A chunk that was wrong before it was summed would then pass into every later version, which the read-back exists to prevent. So the holder is sent the chunks' entries, and decodes them. Anything but its yes leads to the old read, which records the damage.

The main job at 2 Gb/s on own disks, once for each build with the same seed, by the disk servers' `/proc/PID/io`. Other changes lie between the two builds, among them a hedge for reads.

| GB | Before | After |
|---|---|---|
| While the estate was loaded and migrated: written; read; sent | 2.11; 3.48; 1.27 | 2.11; 2.05; 0.00 |
| From then to the end of the run | 0.63; 2.69; 1.99 | 0.63; 2.08; 1.12 |

**Not built:** always putting one copy on the writer's own machine. It would save a third of the writes' traffic, which is an eighth of all that the disk servers moved in the run. But all of a file's packs would then share one disk, and one repository on few disks overloaded them in the trial.
The workers' scrub of packs and `check --read-data` still read across the network, since they check hashes too.

## Syncs

A pack costs each holder one new file, one rename, two syncs and a read of the label. On ext4 with a journal, on a loop device, over 48 packs:

| Writes at once | Journal commits for a pack | Flushes of the device |
|---|---|---|
| 1 | 2.0 | 4.0 |
| 8 | 0.9 | 1.9 |

So the kernel already shares them when it matters, and **we cut none.** Each way to one sync gave something up:

- Writing under the final name leaves torn packs after a loss of power. While its intent stands, such a pack holds its volume's repair up.
- Syncing only the file, and renaming leftovers at the next start, relies on the file system to keep a name that nobody has synced.
- Appending to one file for each volume needs an index and its recovery, which is a new format.

We had guessed that packs starve etcd by the number of their syncs. On separate machines that is no limit: etcd's syncs took 1.3 ms, and a disk's reads 0.7 ms. On one shared disk it is neither shown nor ruled out.

## The places

Every node reads the claims every two seconds, and each such call read the label and opened the claim's file. An empty entry is now answered from memory, and calls that wait together share one read of the label, which begins after all of them.
