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
