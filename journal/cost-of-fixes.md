# What the fixes have cost

Each page in [`bugs/`](bugs) says what its fix adds. This one has the sum, as far as it has been timed. Nothing has been tuned.

89b5310, from before the fixes, and a later commit ran in turn, three times each, on 32 cores that ran nothing else. Their host had other
tenants, which slowed some runs. A ratio is of the medians. Separate machines have not been timed since the fixes.

## The main job

**By its own rule, the embedded main job is now late at almost any load.** It asks for 99% of pulls on time, and about 1.1 to 1.7% are late at 12 Gb/s.
Nearly all of those are of files that are still on the legacy hub. Most likely they wait while a gateway [checks the whole file](bugs/library_whole_download_unverified.md) before its first range.

| `tessera-lab bench --seconds 10 --seed 7` | 89b5310 | acebe437 | Ratio |
|---|---|---|---|
| Pulls on time by the worse protocol, at 12 Gb/s | 96.3, 100, 100% | 98.9, 98.9, 98.3% | |
| Of those, ranges of files that have not switched | 99.3, 100, 100% | 94.9, 94.9, 94.9% | |
| Pulls on time at 24 Gb/s | 99.7, 99.9, 99.9% | 98.8, 98.4, 98.8% | |
| At 36 Gb/s | 99.0, 99.6, 99.2% | 89.2, 95.3, 45.5% | |
| Gb/s for each busy core, at 24 | 3.45, 3.33, 3.58 | 3.24, 2.85, 3.30 | 0.94 |

These two are of an earlier commit, before a second etcd member had to confirm each write:

| | 89b5310 | b1ad6cc3 | Ratio |
|---|---|---|---|
| The highest load on time, by `bench --from 24 --seconds 10`, Gb/s | 37.0, 37.0, 48.0 | 0, 1.8, 1.2 | **0.03** |
| `bench --cluster --gbps 10 --seconds 10`: pulls on time | 99.6, 99.7, 98.7% | 91.2, 95.5, 89.6% | |
| Gb/s for each busy core there | 1.27, 1.17, 1.13 | 0.71, 0.82, 0.76 | **0.65** |

On 75be7d3, three runs at 24 Gb/s were late too, where three of 89b5310 were on time.

## A push and a migration

`tessera-lab measure stream --size 2GB` moves one file at a time. Its speeds are shares of one core's SHA-256.

| | 89b5310 | acebe437 | Ratio | For each busy core |
|---|---|---|---|---|
| Pushed, all new | 0.63, 0.64, 0.63 | 0.57, 0.68, 0.60 | 0.96 | 0.90 |
| Pushed, 75% shared | 0.53, 0.56, 0.28 | 0.59, 0.60, 0.50 | 1.12, within the noise | 1.00 |
| Migrated, all new | 0.57, 0.64, 0.49 | 0.49, 0.46, 0.37 | 0.81 | 0.91 |
| Migrated, 75% shared | 0.59, 0.60, 0.63 | 0.57, 0.51, 0.51 | 0.86 | 0.79 |

The few fixes after acebe437 touch only duplicates, ignored files and retried commits, which none of these benchmarks has.
