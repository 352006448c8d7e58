# The main job with thousands of users

## The problem

With its own benchmark, `020d30f` had 95.8, 98.2 and 97.5% of pulls on time at 24 Gb/s, where the baseline had 100% three times. Of its 214 late pulls, 206 began in the first four seconds.
A study found two causes: requests waited while legacy tokens were examined, and ranges waited for a check of their whole file. The report called both "queue".
And that benchmark hid costs: it had one token, a user agent that no gateway knows, and 64 partitions on a cluster.

## The benchmark

| Question | Choice | Why, and what we passed over |
|---|---|---|
| How many tokens? | 4,096, each shown once at least 30 s before the run | Nearly every pull then has a token whose examination is due, as in production. All new would be only the day of the cut-in. |
| How many new ones? | One transfer in 20 | A guess, like the shares of anonymous pulls and of releases. We have no real logs. |
| Real clients? | Their user agents, cookies and requests at `resolve` | Real Python processes at 150 pulls a second would take the cores that are being measured. |
| A Xet client that is offered no Xet? | It follows the redirect, and counts as a whole-file pull | Counted as Xet, it would dilute the worse protocol. The newest release, and any at a commit, fails the pull instead. |
| The 256 MiB threshold? | A setting, scaled as the files are; both results are published | Unscaled, every file is checked first, which no real checkpoint is. **The scaling is no gain.** |

Two sizes are not scaled. A range of 8 MiB or more still waits for its file's check, as it would for a real file of up to 32 GiB. Old releases get Xet and write a memo on a branch only
above 16 MiB, so the benchmark has fewer memos than production would.

Seven phases were added, and they paid at once: in the first three quiet runs, 275 of 284 late pulls lost most in `token`.

## What each change gains by itself

Embedded, at 24 Gb/s for 10 s. Percent on time by the worse protocol. Each row's two sides ran in turn.

| Change | Before | After |
|---|---|---|
| A request waits only for what it needs of its token (`9da8226`, before it was rebased) | just under 99.0, 99.1, 98.1 | 99.7, 99.2, 99.8 |
| The same: late pulls | 15, 13, 26 | 2, 4, 2 |
| The same: p99 of a short pull's `token` phase at `resolve`, ms | 83, 78, 128 | 23, 11, 18 |
| Scaling the threshold, on `3797a80` (no gain) | 96.9, 98.5, 98.9 | 99.8, 99.5, 98.7 |
| The same on `020d30f` | 91.0, 91.4, 95.4 | 93.0, 93.4, 87.5 |
| Everything from `020d30f` to `3797a80`, scaled | 93.0, 93.4, 87.5 | 99.8, 99.5, **98.7** |

So the job was on time in three runs of three just after the change to tokens, and **in only two of three in the comparison of `3797a80`**. We report the latter.
Most of the way from `020d30f` had been made before that change, and we did not isolate it. Fewer memos, fewer Xet pulls and [the end of `courtesy`](heuristics-compared.md) are the candidates.

## What was left at `3797a80`

Where the late pulls of `3797a80` lost most of their time:

| | Late | In the first 4 s | `token` | `metadata` | `file_check` | Other |
|---|---|---|---|---|---|---|
| Scaled, three runs | 16 | 15 | 13 | 2 | 0 | 1 |
| Unscaled, three runs | 72 | 39 | 18 | 18 | 32 | 4 |
| The cluster at 10 Gb/s, two runs | 53 | 17 | 22 | 21 | 0 | 10 |

A new token's first private read still awaits its whole examination, with several commits in sequence. Those are 1.4% of all pulls, so they alone can fail a run. [That wait was removed next](first-use-of-a-token.md).
We did not find out why the first four seconds are worse.

## Guesses that led nowhere

Both were looked at once, on a busy machine, at 5 Gb/s in a debug build. Nothing was changed.

- **SQLite's lookups cost too much,** since each parses `BEGIN` and `ROLLBACK`. Their threads had 6% of the node's processor time, and parsing was a small part of that.
- **The first seconds are slow because a new log must grow,** so that each sync also writes its size. A sync's median was 1.7 to 7.2 ms before the first checkpoint, and 1.6 to 6.9 after.

Not tried: reading the metadata file into the kernel's cache at the start. At 44 Gb/s, pulls of the first tenth of a second lost 100 to 250 ms in `metadata`.

## The release against `020d30f`

Release builds of `020d30f`, with [the setting for scaled runs](trials/check-size-on-020d30f.patch), and of `829dbbf` ran in turn on 32 cores, for 10 s each, under the benchmark of `829dbbf`.
We planned three rounds. The builds took 12 minutes where we had allowed 8, so **the third was not run**: a deadline set beforehand skipped it. The baseline `ffbc4bd` was not measured.
Pairs of figures are whole files, then Xet. No transfer failed.

| Case | Seed | Build | Pulls on time, % | Pushes on time, % | Migration, % | Gb/s for each busy core | Late pulls; in the first 4 s | Most were late in |
|---|---|---|---|---|---|---|---|---|
| One node, 24 Gb/s | 918411 | `020d30f` | 93.3, 93.5 | 97.4, 86.8 | 25.0 | 2.21 | 95; 37 | `metadata` 74, `queue` 12 |
| | | `829dbbf` | 99.4, 99.5 | 97.4, 100 | 25.2 | 2.93 | 8; 8 | `metadata` 4, `token` 2 |
| | 918421 | `020d30f` | 94.4, 94.0 | 92.5, 82.5 | 24.8 | 2.01 | 91; 57 | `metadata` 73, `queue` 8 |
| | | `829dbbf` | 100, 100 | 100, 100 | 25.1 | 3.29 | 0 | |
| The same, unscaled | 918412 | `020d30f` | 96.9, 96.7 | 100, 97.4 | 24.8 | 2.02 | 50; 28 | `metadata` 26, `queue` 16 |
| | | `829dbbf` | 96.7, 96.6 | 94.9, 94.9 | 25.0 | 2.83 | 52; 52 | `metadata` 30, `file_check` 11 |
| | 918422 | `020d30f` | 91.8, 89.8 | 97.4, 89.5 | 25.0 | 2.06 | 143; 24 | `metadata` 124, `queue` 9 |
| | | `829dbbf` | 98.9, 98.3 | 100, 97.4 | 25.0 | 3.07 | 21; 18 | `file_check` 12, `metadata` 9 |
| The cluster, 14 Gb/s | 918413 | `020d30f` | 60.0, 58.0 | 34.6, 23.1 | 15.3 | 0.67 | 330; 146 | `metadata` 232, `object_store` 37 |
| | | `829dbbf` | 99.8, 99.4 | 96.2, 69.2 | 24.7 | 0.89 | 3; 3 | `table`, `peer` and `object_store` 1 each |
| | 918423 | `020d30f` | 56.9, 55.2 | 28.0, 29.2 | 16.4 | 0.68 | 375; 154 | `metadata` 264, `queue` 41 |
| | | `829dbbf` | 95.6, 90.3 | 72.0, 37.5 | 24.3 | 0.77 | 55; 18 | `object_store` 24, `admission` 15, `table` 8 |

The last column counts only a run's three commonest pairs of request and phase, and `020d30f` names fewer phases.

- **Unscaled, the first pair shows no gain in pulls on time,** and its pushes were worse. All 52 late pulls began in the first four seconds, and we still do not know why those are worse.
- Private pulls with a new token were 93 to 100% on time, on the cluster too. On `020d30f` they were 32 to 82% on one node, and 5 and 10% on the cluster.
- On the cluster, etcd took 3.2 and 3.6 cores against 6.9 and 6.2, and the nodes 6.2 and 7.1 against 8.1 and 8.0.
- [A single earlier run](busy-cells.md#the-release-build) had the cluster on time at 14 Gb/s. Only one of these two repeats that. The host took less processor time during the second round of `829dbbf` than during its first, so it is an unlikely cause.

## Release 0.2 against both older builds

Release builds of `ffbc4bd`, `020d30f` and `28bac16` ran in turn on one machine of 32 cores, for 10 s each, under the benchmark of `28bac16`. Each round had a new seed.
Neither older build was patched, so both ran unscaled. Pairs of figures are whole files, then Xet. Stolen seconds are the processor time that the host took during a run
and its preparation. `ffbc4bd` names no phases.

| Case | Seed | Build | Pulls on time, % | Pushes on time, % | Errors | Migration, % | Gb/s for each busy core | Stolen, s | Late pulls; in the first 4 s | Most were late in |
|---|---|---|---|---|---|---|---|---|---|---|
| One node at 24 Gb/s, unscaled | 835201 | `ffbc4bd` | 100, 99.9 | 100, 100 | 0 | 25.0 | 2.56 | 0 | 1; 1 | |
| | 835201 | `020d30f` | 86.4, 82.2 | 87.8, 85.4 | 0 | 24.2 | 1.69 | 10 | 251; 37 | `metadata` 197, `queue` 54 |
| | 835201 | `28bac16` | 99.9, 99.8 | 100, 100 | 0 | 25.0 | 3.18 | 6 | 2; 2 | `file_check` 2 |
| | 835202 | `ffbc4bd` | 100, 100 | 100, 100 | 0 | 24.8 | 3.04 | 1 | 0 | |
| | 835202 | `020d30f` | 92.4, 93.4 | 97.4, 86.8 | 0 | 24.7 | 1.73 | 38 | 112; 66 | `metadata` 72, `queue` 39, `legacy` 1 |
| | 835202 | `28bac16` | 99.5, 99.7 | 100, 100 | 0 | 25.0 | 3.37 | 0 | 7; 5 | `file_check` 7 |
| | 835203 | `ffbc4bd` | 99.7, 99.6 | 97.6, 100 | 0 | 24.8 | 2.86 | 5 | 5; 5 | |
| | 835203 | `020d30f` | 93.2, 92.9 | 92.7, 95.1 | 0 | 25.4 | 1.83 | 0 | 102; 39 | `metadata` 90, `queue` 12 |
| | 835203 | `28bac16` | 99.9, 99.5 | 100, 100 | 0 | 25.0 | 3.17 | 1 | 4; 3 | `file_check` 4 |
| One node at 24 Gb/s, scaled | 835201 | `28bac16` | 100, 100 | 100, 100 | 0 | 25.2 | 3.35 | 4 | 0 | |
| | 835202 | `28bac16` | 100, 100 | 100, 100 | 0 | 25.1 | 3.24 | 7 | 0 | |
| | 835203 | `28bac16` | 100, 100 | 100, 100 | 0 | 25.3 | 3.35 | 2 | 0 | |
| etcd and Ceph at 14 Gb/s, unscaled | 835201 | `ffbc4bd` | 89.5, 80.1 | 77.8, 48.1 | 0 | 2.5 | 1.21 | 1 | 127; 45 | |
| | 835201 | `020d30f` | 50.8, 45.0 | 29.6, 29.6 | 0 | 15.1 | 0.66 | 58 | 436; 138 | `metadata` 324, `queue` 59, `object_store` 44 |
| | 835201 | `28bac16` | 100, 99.4 | 92.6, 81.5 | 0 | 24.8 | 0.88 | 6 | 2; 2 | `file_check` 1, `metadata` 1 |
| | 835202 | `ffbc4bd` | 78.9, 62.6 | 66.7, 45.8 | 0 | 1.8 | 1.09 | 8 | 252; 94 | |
| | 835202 | `020d30f` | 58.9, 48.0 | 25.0, 20.8 | 0 | 15.5 | 0.64 | 3 | 401; 151 | `metadata` 273, `queue` 81, `object_store` 38 |
| | 835202 | `28bac16` | 98.7, 98.2 | 87.5, 62.5 | 0 | 23.4 | 0.88 | 17 | 13; 11 | `object_store` 7, `file_check` 4, `table` 2 |
| | 835203 | `ffbc4bd` | 55.6, 40.5 | 23.1, 30.8 | 0 | 0.2 | 1.18 | 81 | 428; 127 | |
| | 835203 | `020d30f` | 43.4, 38.3 | 11.5, 15.4 | 0 | 13.2 | 0.69 | 347 | 487; 155 | `metadata` 358, `queue` 76, `object_store` 39 |
| | 835203 | `28bac16` | 95.5, 88.7 | 69.2, 38.5 | 0 | 22.6 | 0.85 | 278 | 58; 15 | `object_store` 38, `file_check` 11, `table` 7 |

- **On one node, the release only draws level with the baseline in pulls on time.** `020d30f` was well behind both. The node took 7.1 to 7.6 cores, against 7.9 to 9.4 for `ffbc4bd` and 13.1 to 14.2 for `020d30f`.
  Only 38 to 40% of its pulls use Xet, against half, and we did not isolate what that saves.
- All 13 of its late pulls on one node waited for `file_check`, and none for `metadata`.
- **The cluster was on time in one run of three, and its pushes in none.** The third round lost much time to the host, in all three builds. The second lost only 17 s, and missed as well.
- There, etcd took 3.1 to 3.3 cores against 5.4 to 6.3 for `020d30f`, and the nodes 6.4 to 6.8 against 9.0 to 9.6. Ceph took 6.5, and the target of 1.5 Gb/s for each core allows 9.3 in all.
- The baseline's figure for each core on the cluster is not for the same work: it migrated a tenth as much, or less.
- The builds' order changed with each round. Three scaled runs of the cluster at 20 Gb/s were to come last, and **were not run**: a deadline set beforehand skipped them.

Four trial runs on the cluster came first, on other machines, unscaled at 14 Gb/s with seed 740900. They were to find how long a run takes, and are not in the published table.

| Build | Pulls on time, % | Pushes on time, % | Migration, % | Gb/s for each busy core | Stolen, s |
|---|---|---|---|---|---|
| `ffbc4bd` | no report: our limit of 150 s was too short | | | | 7 |
| `020d30f` | 56.8, 57.8 | 38.5, 32.0 | 16.9 | 0.64 | 9 |
| `ef2ce29` | 99.6, 99.3 | 100, 96.0 | 25.7 | 0.87 | 5 |
| `ffbc4bd` again, in 164 s | 89.6, 75.7 | 65.4, 48.0 | 1.9 | 1.10 | 1 |

## The final build of 0.2

The method is the same, under the benchmark of `827d5d7`. The release is `bcb667b`, and `28bac16` and `827d5d7` were candidates. Within a case, rows are in the order that they ran.
Seeds that differ in their fifth digit ran on different machines. Runs are unscaled unless they say otherwise.

| Case, and Gb/s | Seed | Build | Pulls on time, % | Pushes on time, % | Errors | Migration, % | Gb/s for each busy core | Stolen, s | Late pulls; in the first 4 s | Most were late in |
|---|---|---|---|---|---|---|---|---|---|---|
| One node, 24 | 274601 | `827d5d7` | 98.0, 97.5 | 85.0, 80.0 | 0 | 25.0 | 2.45 | 99 | 33; 26 | `file_check` 14, `object_store` 8, `network` 4 |
| | 274601 | `28bac16` | 98.8, 99.2 | 95.0, 95.0 | 0 | 24.9 | 2.87 | 76 | 16; 14 | `file_check` 15, `metadata` 1 |
| | 274602 | `28bac16` | 99.4, 100 | 100, 100 | 0 | 24.9 | 3.18 | 1 | 6; 2 | `file_check` 6 |
| | 274602 | `827d5d7` | 99.6, 100 | 100, 100 | 0 | 25.0 | 3.00 | 2 | 4; 3 | `file_check` 4 |
| | 274603 | `827d5d7` | 99.3, 99.5 | 100, 100 | 0 | 24.8 | 3.34 | 0 | 9; 9 | `file_check` 9 |
| | 274603 | `28bac16` | 99.5, 99.6 | 100, 100 | 0 | 24.9 | 3.21 | 1 | 6; 6 | `file_check` 6 |
| Cluster, 14 | 274601 | `020d30f` | 31.2, 29.2 | 11.5, 0 | 1 | 10.9 | 0.77 | 424 | 594; 198 | `metadata` 446, `object_store` 72, `queue` 55 |
| | 274601 | `28bac16` | 99.1, 98.7 | 84.6, 84.0 | 0 | 24.7 | 0.85 | 5 | 9; 5 | `file_check` 6, `object_store` 3 |
| | 274601 | `827d5d7` | 97.9, 95.6 | 73.1, 60.0 | 0 | 22.1 | 0.81 | 21 | 25; 9 | `object_store` 11, `file_check` 10, `table` 2 |
| | 274602 | `827d5d7` | 88.7, 90.7 | 45.8, 33.3 | 0 | 21.2 | 0.84 | 134 | 86; 18 | `object_store` 66, `table` 10, `file_check` 8 |
| | 274602 | `020d30f` | 40.9, 37.7 | 12.5, 8.3 | 0 | 12.2 | 0.73 | 106 | 495; 175 | `metadata` 375, `object_store` 55, `queue` 48 |
| | 274602 | `28bac16` | 98.4, 98.4 | 95.8, 75.0 | 0 | 24.8 | 0.89 | 5 | 13; 12 | `file_check` 6, `object_store` 6, `table` 1 |
| | 274603 | `28bac16` | 99.3, 99.1 | 88.9, 81.5 | 0 | 24.5 | 0.84 | 17 | 7; 5 | `object_store` 3, `file_check` 2, `metadata` 1 |
| | 274603 | `827d5d7` | 97.4, 96.9 | 74.1, 63.0 | 0 | 24.5 | 0.79 | 28 | 25; 16 | `object_store` 12, `table` 9, `file_check` 4 |
| | 274603 | `020d30f` | 44.4, 44.8 | 18.5, 22.2 | 0 | 17.1 | 0.66 | 53 | 494; 207 | `metadata` 361, `queue` 80, `object_store` 41 |
| Cluster, 20 | 274611 | `827d5d7` | 69.8, 63.4 | 0, 3.0 | 6 | 16.9 | 0.97 | 91 | 414; 147 | `object_store` 266, `network` 39, `table` 35 |
| | 274611 | `28bac16` | 80.8, 77.8 | 6.1, 15.2 | 2 | 18.1 | 1.02 | 18 | 258; 74 | `object_store` 186, `table` 28, `file_check` 24 |
| | 274612 | `28bac16` | 89.0, 86.2 | 50.0, 21.9 | 0 | 19.8 | 1.01 | 15 | 145; 56 | `object_store` 104, `file_check` 17, `table` 17 |
| | 274612 | `827d5d7` | 88.5, 84.9 | 34.4, 31.2 | 0 | 19.8 | 1.00 | 10 | 155; 61 | `object_store` 109, `file_check` 19, `table` 15 |
| | 274613 | `827d5d7` | 88.9, 85.2 | 45.5, 21.2 | 0 | 20.4 | 0.99 | 4 | 141; 40 | `object_store` 105, `table` 21, `file_check` 12 |
| | 274613 | `28bac16` | 87.5, 83.6 | 42.4, 12.1 | 0 | 19.1 | 1.02 | 9 | 158; 42 | `object_store` 122, `table` 18, `file_check` 14 |
| Cluster, 14 | 274621 | `28bac16` | 96.3, 95.2 | 69.2, 61.5 | 0 | 24.6 | 0.79 | 9 | 36; 16 | `object_store` 21, `table` 8, `file_check` 4 |
| | 274621 | `bcb667b` | 66.9, 61.3 | 34.6, 26.9 | 9 | 16.8 | 1.06 | 343 | 307; 10 | `object_store` 128, `network` 86, `metadata` 23 |
| | 274621 | `bcb667b`, no window | 62.9, 56.5 | 7.7, 3.8 | 3 | 12.8 | 1.12 | 840 | 344; 106 | `object_store` 177, `table` 40, `network` 34 |
| | 274622 | `bcb667b`, no window | 65.8, 57.6 | 8.0, 4.2 | 2 | 14.2 | 1.06 | 728 | 326; 119 | `object_store` 200, `table` 35, `file_check` 28 |
| | 274622 | `28bac16` | 66.4, 57.9 | 16.0, 8.3 | 1 | 15.2 | 1.03 | 540 | 322; 110 | `object_store` 226, `table` 32, `file_check` 25 |
| | 274622 | `bcb667b` | 99.6, 99.1 | 96.0, 95.8 | 0 | 24.5 | 0.92 | 111 | 5; 3 | `file_check` 5 |
| | 274623 | `bcb667b` | 99.6, 100 | 100, 87.5 | 0 | 24.2 | 0.92 | 2 | 2; 0 | `file_check` 2 |
| | 274623 | `bcb667b`, no window | 99.3, 99.7 | 87.5, 83.3 | 0 | 24.6 | 0.84 | 8 | 5; 3 | `file_check` 4, `object_store` 1 |
| | 274623 | `28bac16` | 99.8, 100 | 95.8, 91.7 | 0 | 24.7 | 0.87 | 5 | 1; 0 | `file_check` 1 |
| One node, 24 | 274631 | `ffbc4bd` | 100, 100 | 100, 100 | 0 | 24.8 | 2.43 | 4 | 0 | |
| | 274631 | `020d30f` | 90.8, 89.1 | 87.5, 79.5 | 0 | 25.2 | 1.73 | 11 | 142; 28 | `metadata` 109, `queue` 33 |
| | 274631 | `bcb667b` | 99.4, 100 | 100, 100 | 0 | 24.9 | 3.26 | 1 | 5; 2 | `file_check` 5 |
| | 274631 | `bcb667b`, scaled | 100, 100 | 100, 100 | 0 | 25.1 | 3.11 | 3 | 0 | |
| | 274632 | `bcb667b` | 99.8, 99.3 | 100, 100 | 0 | 24.9 | 3.43 | 3 | 6; 2 | `file_check` 6 |
| | 274632 | `ffbc4bd` | 100, 100 | 100, 100 | 0 | 24.8 | 2.88 | 2 | 0 | |
| | 274632 | `020d30f` | 88.6, 87.9 | 90.2, 95.0 | 0 | 25.0 | 1.79 | 2 | 179; 34 | `metadata` 156, `queue` 23 |
| | 274632 | `bcb667b`, scaled | 100, 100 | 100, 100 | 0 | 25.5 | 3.39 | 0 | 0 | |
| | 274633 | `020d30f` | 93.1, 90.2 | 87.5, 87.5 | 0 | 25.0 | 1.81 | 8 | 130; 33 | `metadata` 103, `queue` 27 |
| | 274633 | `bcb667b` | 99.8, 100 | 100, 100 | 0 | 24.8 | 3.55 | 4 | 2; 2 | `file_check` 2 |

- **On the cluster at 14 Gb/s, `827d5d7` was behind `28bac16` in all three rounds.** The host also took more from it each time. At 20 Gb/s the two were level, in the two rounds in which the host treated them alike.
- We suspected [the congestion window](cell-window.md), so `bcb667b` ran with it and without (`TESSERA_READ_DEPTH=1TiB`). The gap did not come again, and the window stays.
  But the host starved four of those nine runs, so only one round compares all three fairly. A small loss is not ruled out.
- In each run with errors, the first that was reported was a transfer given up for taking too long. We did not keep the others' messages. No answer was wrong.
- A starved run shows more Gb/s for each busy core, since it gets fewer cores and migrates less. That is no gain.
- **Not run,** for lack of time: the third rounds of `ffbc4bd` and of the scaled case, which a deadline set beforehand skipped; `ffbc4bd` on the cluster; `bcb667b` at 20 Gb/s; and `measure overload` and `measure lost-cell` on these builds.
