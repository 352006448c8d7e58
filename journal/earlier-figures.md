# Figures of earlier builds

These were in the manual until release 0.4, whose own runs are [elsewhere](release-0.4-figures.md). Each figure is of the commit that it names, and the last three sections are of 0.3 or earlier.
Everything was measured on shared virtual machines. Where several figures are given they are separate runs, the bad ones included.

## The main job on one machine

People pull from cold caches, while pushes run at 10% of the reads and migration at 22% or more. A pull is on time if its verified
bytes arrive within twice what 50 ms and 1 Gb/s would take, and a push is allowed twice that. A load is on time if 99% of each protocol's pulls are.
There are [4,096 users with real clients' requests](../docs/benchmarks.md). Busy cores count every daemon.

These figures are of release builds, on 32 virtual AMD EPYC cores that also ran the load and the legacy hub. **All daemons shared one virtual disk.**
Each run had a new seed. Shares on time are those of the worse protocol. A run has only 23 to 52 pushes by each.

Before a node sends part of a small file that is still on the legacy hub, it checks the whole file. [*Unscaled*](../docs/benchmarks.md) runs keep the default size limit for that, so all of the benchmark's files count as small.
The others shrink the limit as the files were shrunk.

| `tessera-lab bench --seconds 10` | One node | Own disks | Own disks | Own disks | Ceph |
|---|---|---|---|---|---|
| Commit | `5b997fbb` | `5b997fbb` | `1096269d` | `1096269d` | `5b997fbb` |
| More flags | `--unscaled` | `--cluster --objects disks` | the same | the same | `--cluster --unscaled` |
| `--gbps` | 24 | 14 | 20 | 30 | 14 |
| Runs that were on time | 3 of 3 | 3 of 3 | **1 of 3** | **0 of 3** | **0 of 3** |
| % of pulls on time (target 99) | 99.7, 99.3, 99.3 | 99.7, 100, 99.4 | 99.6, **94.4, 97.1** | **83.7, 83.2, 75.7** | **98.5, 97.8, 97.4** |
| % of pushes on time (target 95) | 100, 100, 97.4 | 100, **91.3, 87.5** | **81.8, 51.5, 87.5** | **11.8, 10.0, 0** | **75.0, 92.3, 75.0** |
| Migration, as % of the reads (target 22) | 24.8, 24.7, 24.8 | 24.2, 24.9, 24.8 | 24.9, 25.5, 26.3 | **12.5, 14.5, 7.8** | 25.3, 24.4, 24.1 |
| Transfers given up after 10 s | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, **20** | 0, 0, 0 |
| Gb/s for each busy core | **3.52, 3.36, 3.26** | **1.51, 1.45, 1.41** | **1.44, 1.49, 1.49** | not comparable, since work fell behind | **0.83, 0.86, 0.86** |
| Its target | 4.5 | 2.2 | 2.2 | 2.2 | 1.3 |
| Busy cores, as medians: nodes; etcd; storage | 7.2 | 5.4; 3.1; 1.2 | 8.0; 3.8; 1.8 | 10.1; 3.5; 2.0 | 6.6; 3.4; 6.4 |

No answer was wrong. **Own disks miss their target of 30 Gb/s, and every setup misses its target for each core.** The highest load at which own disks were on time in every run is 14 Gb/s.
No load between 14 and 20 was tried, nor any above 24 on one node.

At 30 Gb/s, most late pulls of `5b997fbb` waited for etcd, whose syncs share the one disk with three copies of every pack. A real cluster [gives etcd disks of its own](../docs/start/cluster.md).
[The journal](main-job-on-disks.md) has each run, and the evidence for that cause.

**Trips to etcd,** in one run of `bench --cluster --gbps 2 --seconds 30 --nodes 8 --etcd-groups 4 --etcd-delay 8ms`:

| Trips in a row | Target | Mean | Most |
|---|---|---|---|
| A pull of under 8 MB | 3, and 8 at most | 2.9 | **18** |
| A whole-file push after the switch | 21 | **34.6** | 70 |
| A Xet push after the switch | 23 | 19.5 | 20 |

That run had only nine whole-file pushes, some of them before the switch. In the table above, their mean is 18 to 31.

## One thing at a time

Each row was measured on its commit or shortly before, by the `tessera-lab` command that it names. An empty cell repeats the one above.

### Reads

| What | Target | Measured | Result | Command | Commit |
|---|---|---|---|---|---|
| Warm ranges of 10 MiB: bytes per processor second, as a share of nginx's | 0.7 | 0.51, 0.47, 0.49 | **missed** | `measure warm-reads --seconds 1` | `0c78e79` |
| Warm ranges of 64 KiB, likewise | 0.5 | 0.37, 0.25, 0.38 | **missed** | | |
| Cold reads: bytes fetched per byte served | 1.2 | 0.67 to 0.78 | met | `measure fragmentation` | `37004eb` |
| Speed of reading a chain's sixtieth checkpoint, as a share of the first's | 0.7 | 0.77 to 1.10. With edits under 512 KiB, 0.98 and **0.60** | met | | |
| Times that one cold file is fetched for 1,000 clients | about 1 | 1.00, 1.00, 1.00; **1.53** beside compilers. [With steering](steering-failures.md#crowds) **2.29**, on an overloaded machine | met without steering | `measure crowd` | `4f586db` |
| Time of a range from a file of 1.5 million chunks, as a multiple of a small file's | 2 | 1.01 to 1.04 | met | `measure long-manifest` | `37004eb` |
| Memory for 10,000 streams, most of them slow | bounded, no errors | 252 KiB each, no errors | met | `measure open-streams` | `b6a6008` |

### Real clients, beside MinIO

This is one run of `tessera-lab measure real-size --size 2GB --targets-only --downloads /dev/shm`, of `c808423f`, on 32 virtual AMD EPYC cores that ran nothing else.
The default of 10 GB has not been run. [The method](../docs/benchmarks.md) says what stands for the link and the disks.

| What | Target | Measured | Result |
|---|---|---|---|
| `aws s3 cp` up, with 30 ms to the bucket, over MinIO's time | 1.2 | 1.197: 8.0 s against 6.7 | met, by less than the noise |
| The same down, cold | none | 0.84 | |
| `tessera push` with a tenth changed, over the time that s5cmd takes to send MinIO all of it | 0.5 | 0.56: 3.1 s against 5.6 | **missed** |
| How often that push reads the stored file | 1.02 | 1.00 | met |
| 3,000 small files by `tessera`, up and down, over s5cmd's time with MinIO | 1 | 1.79 and 0.92 | **missed** on the way up |
| `hf upload` without Xet before the switch, over the legacy hub's time | 1.3 | 1.29: 7.3 s against 5.6 | met, by less than the noise |
| A cold `tessera pull` from four own disks, over one disk's speed | 2 | 2.3 | met |
| The node's peak memory, less the chunks in its cache | 512 MiB | 220 to 418; but 525 to 635 for a new file by aws or `tessera push` | **missed** for those |

### Writes and space

Speeds marked (†) are shares of the speed at which one core computes SHA-256. Those of `measure stream` are of an idle
machine. On a noisier one, with files of half the size, they were 0.44 to 0.67 pushed and 0.55 to 0.73 migrated.

| What | Target | Measured | Result | Command | Commit |
|---|---|---|---|---|---|
| Speed of pushing one whole file (†) | 0.7 | 0.65 to 0.75 | **missed** in five of six | `measure stream` | `b7bdbb0` |
| Speed of migrating one new file (†) | 0.7 | 0.67 to 0.74; 0.87 if 75% is already stored | in part | | |
| [Requests to etcd](fewer-calls.md#against-the-targets) for a push after the switch | 45 | 48 for a whole file and 69 by Xet, in one run | **missed** | `measure metadata-calls` | `deafc1d` |
| Requests to etcd for a push before the switch | 45 | 59 and 79 | **missed** | | |
| Bytes stored per unique byte, by any client | 0.72 | 0.671 to 0.677 | met | `measure dedup` | `5b7bdb6` |
| Bytes that a client with an empty cache sends, per new byte | 1.15 | 1.00 | met | | `37004eb` |
| Size after a collection, as a multiple of a fresh store's | 1.15 | 1.004 | met | `measure collection` | `37004eb` |

### Git

`measure git` runs real git against one node with SQLite, and against `git http-backend`. Each figure is our time as a multiple of git's, the median of three rounds on `f1d5439f`, on 32 busy cores.
The target is 2, for bytes too. Those were 0.83 to 1.10 times git's.

| History | Push of all | Clone | Clone of depth 1 | Push of 10 commits | Fetch of 10 |
|---|---|---|---|---|---|
| 20 commits | 1.3 | 1.0 | 1.0 | 0.6 | 0.6 |
| 10,000 commits | **6.5**, or 4.4 s | 1.8 | 0.8 | 1.1 | 1.2 |
| 20,000 files | **2.7**, or 3.6 s | 1.0 | 1.1 | 0.8 | 1.0 |
| 4,000 refs | 1.5 | 1.4 | 1.3 | 1.0 | 1.6 |
| Inline files of 4 MB | 1.97 | 1.3 | 0.2 | 0.4 | 0.7 |

### Failures and overload

| What | Target | Measured | Result | Command | Commit |
|---|---|---|---|---|---|
| [From one etcd group to three and back to two](regrouping.md#under-the-main-job) at 7 Gb/s: % of pulls on time | 99 | **95.1**, 99.7, 100, with no error | **missed** in one | `measure regroup` | `70e1268` |
| Longest commit meanwhile | 1 s | 0.35, 0.09, 0.10 s | met | | |
| Longest wait when a node is frozen or killed at peak | 3 s | 2.4 s on one machine; **4.3 s** for a cut-off etcd member [on 30](../docs/design/testing.md), and longer for a node's own clients | mostly | `measure outage` | `a4d5028` |
| Longest wait when a storage daemon is frozen or killed, with one copy | 10 s | 4.5 to 8.2 s; **9 to 12 s** with Ceph's grace at 8 s | mostly | | `37004eb` |
| A storage daemon frozen, with [two copies](two-copies.md#the-wait-of-36-s) | 99% on time, no wait over 0.5 s | 100, 99.8 and **35%** (†). Stored files waited 0.18, 0.13 and **1.6 s**, and migrating ones **0.92**, 0.21 and **10 s** | met for stored files, but for (†) | `measure lost-cell --gbps 4 --estate 3GB` | (‡) |
| A cell retired | 99% on time, no failure | 99.2, 99.8 and **58%** (†), in which one push was given up | met, but for (†) | | |
| One cell of three destroyed | no loss, no failure | No loss, and two copies again after 38, 28 and 60 s (†). In that run a migrating pull and two pushes were given up | met, but for (†) | | |
| On own disks, [a server killed, frozen, cut off or slow](lost-machines.md): % of pulls on time | 99 | **93.1**, 99.5, **98.3** and **97.9**, in one run each at 80% of 14 Gb/s, with no failed transfer | **missed** in three | `measure lost-machine --rate 11.2 --seconds 30` | `c808423f` |
| Longest wait at a sound gateway meanwhile | 1 s | **5.3**, **1.8**, 0.81 and 0.76 s. The first two were for files that were still migrating | **missed** in two | | |
| Until each volume of a lost server had three copies again | 120 s | 16, 23 and 45 s | met | | |
| One node on own disks, at twice its capacity: share of that capacity that is on time | 0.8 | 0.98 of 25.9 Gb/s in one run, and every pull from 5 s after | met | `measure overload --times 2 --disks 4 --cores 4` | |
| One node in [overload](small-gateways.md#the-result): share of its capacity that is on time | 0.8 at twice, 0.7 at four times | 0.79, 0.88, 0.94 at twice the capacity; 0.74, 0.96, 0.97 at four times, and **0.48**, 0.91, 1.11 on a busy machine | in five runs of six on an idle machine | `measure overload` | (‡) |
| One node: pulls on time 5 s after the overload | 99% | **95.0**, 100, 100%; **97.3**, 100, 100%; **35%** after that run of 0.48 | in two runs of three | | |
| Four nodes on two cores in overload: share of their capacity that is on time | the same | **0.67**, 0.78, 0.84 at twice the capacity; **0.58**, 0.76, 0.95 at four times, and **0.33 to 0.64** on a starved host | in three runs of six | `measure overload --nodes 4` | (‡) |
| Four nodes: pulls on time 5 s after the overload | 99% | **91.8**, 100, 99.6%; **87.5**, **95.7**, 100% | **missed** | | |

(†) The machine's host starved this run, and a quarter of its pulls were late before the fault. (‡) A [trial build](small-gateways.md#the-result) from before `304744a2`, with that commit's rules for imports and for demand.

### Migration

| What | Target | Measured | Result | Command | Commit |
|---|---|---|---|---|---|
| Times that a file is read from the legacy hub, if it is both pulled and migrated | 1.05 | 1.00, 1.00, 1.00. The gateway's memory peaks at 646 to 674 MiB | met | `measure first-pull --size 400MB --gateways 1 --clients xet` | `0c78e79` |
| Speed per core, as a multiple of `020d30f`'s | 2 | 1.53, 1.46, 1.55, at 3.2 to 3.3 processor seconds per GB | **missed** | `measure write-cost --estate 6GB` | `0c78e79` |
| Speed per core, as a share of one core's SHA-256 | 0.3 | 0.20 to 0.22, and 0.23 to 0.26 on one core | **missed** | | `cf40f67` |
| Pulls' p99 during migration, as a multiple of that without | 1.25 | **1.32, 1.00, 1.26** with no spare cores; 0.98 with some, on `37004eb` | **missed** narrowly | `measure migration-cost` | `d34a605` |
| Size of migrated data, as a multiple of exact deduplication's | 1.05 | 1.000 to 1.049, and **1.051** in one run of four | borderline | `measure migration-dedup` | `5b7bdb6` |
| A switch's delay at p99 | 250 ms | 41 ms; 145 if the legacy hub takes 20 ms | met | `measure switch` | `37004eb` |
| Longest wait at a switch of 192,000 paths | 250 ms | 9 ms; **383** if the hub ignores `expand`, on an overloaded machine | met if it does not | `measure large-switch` | `b9d730f` |
| Longest wait at a switch of 48,000 tags | 250 ms | **416 ms**, on an overloaded machine | **missed** | | |
| Bytes from the hub for 250, 500 and 1,000 commits that each add a folder | linear | 8.2, 10.6 and 15.4 MB | met if the hub speaks git | `measure growing-history` | `f1d5439f` |
| A bucket's takeover: the delay with 200,000 keys, and the space of files under hashes | 250 ms; 1.05 | [Its page](../docs/migrate/bucket.md) has the figures | met, in one run on a busy machine | `measure bucket-takeover` | `12e9ff1` |
| `migrate plan`'s forecast as a multiple of the true time, when one account has a third of the bytes | 0.75 to 1.25 | 0.98 to 1.00 | met | `measure plan-accuracy` | `b9d730f` |
| Times that `verify` reads the estate, if it is killed at 80% and resumed | 1.2 | 1.02 to 1.07 | met | `measure verification` | `b9d730f` |
| Share of one repository's `verify` that the busiest of four workers does | 0.4 | 0.26 with 16 or 32 files; **0.51** with 8 | met from 16 files | | `8d50d54` |
| Cost of each of 400,000 repositories | flat | 9.7 to 11.3 ms each, and 1 GiB in all | met | `measure many-repositories` | `37004eb` |
| Requests to etcd for a migrated file | 25 | 46 | **missed** | `measure metadata-calls` | `deafc1d` |
| [A thousand simulated workers](many-workers.md): time to full speed | 10 s | 5.3 s | met | `measure many-workers` | `ef5164c` |
| Their speed, as a share of linear scaling | 0.85 | 1.02, with engines that never queue | met | | |
| Commits for a small repository, besides its files | 8 | 14.4 to 14.5, of which 5 keep its lease and its notice | **missed** | | `d85800d1` |
| [Calls of a switch, a pull and a new token](trials-after-the-switch.md) beside a million legacy tokens, as a multiple of those beside 10,000 | 1 | 1, in the simulation | met | `measure many-tokens` | `d85800d1` |
| [Requests to the legacy hub](legacy-load.md) with Tessera in front, as a multiple of those without | 1.25 | 1.14, 1.14, 1.14 | met | `measure legacy-load` | `61c48c3` |
| Pulls on time in the ten seconds after Tessera is put in front, and after `migrate start` | 99% | 99.95% and 100%, in all three runs | met | | |
| From 16 to 128 machines: speed as a share of linear scaling | 0.85 | 0.58; and 0.76 for reads | **missed** | `bench prepare`, `bench saturate` | `b6a6008` |

### A file of 100 GB

These are of `measure huge-file`, on `61c48c3`.

| What | Target | Measured | Result |
|---|---|---|---|
| Times that it is read, if [its copy](resumed-copies.md) is killed at 80% and resumed | 1.1 | 1.049, in one run | met |
| Time to a pull's first byte, by either protocol, before or after the switch | 1 s | 8 to 29 ms | met |
| Time for one reconstruction of all of it, as old releases of hf_xet ask for | 1 s | 42 ms before the switch, **1,052 ms** after | **missed** after |
| Peak memory of the gateway | 512 MiB | 221 MiB | met |
| Peak memory of the worker | 1 GiB | 715 MiB | met |

The journal takes up the misses, with profiles and the designs that were tried: [warm reads](sending.md),
[one stream](written-bytes.md), [our own push](write-cost.md), [a node's cores](read-cost.md), [migration's cost to pulls](migration-rate.md),
[a cluster's cores](metadata-calls.md) and [scaling](scaling.md). [Space](../docs/space.md) has
deduplication, restic, borg and the client, and [the capacity plan](../docs/capacity.md) extends these figures to 18 PB.

## Warm reads, against other servers

```sh
tessera-lab measure warm-reads --shardline "$(which shardline)"
```

Gigabytes for each processor second of the server, read by `wrk` from a file of 60 MiB. All four were given it whole,
so only Tessera is putting it together from chunks. These runs are of `37004eb`.

| Ranges of | nginx with `sendfile` | Tessera | The legacy stand-in | Shardline 1.13 |
|---|---|---|---|---|
| 10 MiB | 3.52, 3.57, 3.94 | 1.75, 1.65, 1.45 | 1.46, 1.25, 1.07 | 0.26, 0.22, 0.24 |
| 64 KiB | 2.02, 1.38, 1.51 | 0.74, 0.65, 0.65 | 0.24, 0.22, 0.24 | 0.015, 0.013, 0.014 |

## A fine-tune in a crowded store

```sh
tessera-lab measure popular-base
```

A new user pushes a 32 MB fine-tune of a public base, 5% of it new. Alone with its base, it adds 3.7% of its size to the store.
The figures are multiples of that, and are the same for whole files, `hf_xet` and `tessera push`.

| The store also holds | Stored (target 1.2) | Sent by chunk clients (target 2) |
|---|---|---|
| 10, 100 or 1,000 fine-tunes: public, private or deleted | 1.00 | 1.00 |
| 1,000, 10,000 or 100,000 unrelated files | 1.00 | 1.00 |
| The mean of 100 or 1,000 fine-tunes that are migrated with their base | 0.95 | |
| The mean of 10, as first stored | 0.94, or **1.7** in about half the runs | |

[The journal](popular-base.md) has the figures from before, and the cases in which a base is still not found.

## The sixtieth checkpoint, cold

```sh
tessera-lab measure fragmentation              # a directory
tessera-lab measure fragmentation --cluster    # etcd and Ceph
```

256 MB, 90% shared, edits of 1 to 4 MiB, one stream from a restarted node. Ceph's own caches are warm.

| | Speed, over the first's | Stored bytes fetched, over served | Requests per GB, first / sixtieth |
|---|---|---|---|
| Target | 0.7 | 1.2 | |
| Ceph, an idle machine, 32 MiB of read-ahead | 0.89, 0.87, 0.91 | 0.73 | 270 / 1,133 |
| The same, 10 MiB ranges | 1.09, 1.19, 1.09 | 0.78 | 405 / 1,764 |
| Ceph, a busy machine, read-ahead fixed at 6 MiB | 1.10, 1.07 | 0.73 | 508 / 1,254 |

The last row's speed ratio is better only because the first checkpoint became slower: with less read-ahead a lone stream of the first checkpoint
fell from about 390 MB/s on that machine to 200 and 228, and the sixtieth from 307 to 221 and 243. A long
stream now [reads further ahead](reading.md) while that makes it faster.

With edits of 128 to 512 KiB (`--edits 128KiB`) the sixtieth takes 4,156 requests per GB, and one round
on a directory **missed** the target, at 0.60. On the release, seven rounds gave 0.98, and 0.80 in the
worst; the first checkpoint came at 661 MB/s. [The journal](fragmentation.md) has the caps
that were tried, and the noisier runs.

## `tessera push` and `pull`, against hf_xet

```sh
tessera-lab measure client
```

| 2 GB, 75% shared, three runs | Speed, over `hf_xet`'s (target 1) | Moved, over new chunks (target 1.15) |
|---|---|---|
| Push the first | 1.8, 2.3, 2.4 | 0.86 |
| Push the next | 1.8, 1.9, 2.0 | 0.86 |
| Pull the first | **0.28**, 1.16, 1.20 | 1.00 |
| Pull the next | **0.57**, 1.68, 1.27 | 1.00 |

The slow pulls were the first run on a new machine. [The journal](client.md) has more.
