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

So the job was on time in three runs of three just after the change to tokens, and **in only two of three in the final comparison**. We report the latter.
Most of the way from `020d30f` had been made before that change, and we did not isolate it. Fewer memos, fewer Xet pulls and [the end of `courtesy`](heuristics-compared.md) are the candidates.

## What is left

Where the late pulls of `3797a80` lost most of their time:

| | Late | In the first 4 s | `token` | `metadata` | `file_check` | Other |
|---|---|---|---|---|---|---|
| Scaled, three runs | 16 | 15 | 13 | 2 | 0 | 1 |
| Unscaled, three runs | 72 | 39 | 18 | 18 | 32 | 4 |
| The cluster at 10 Gb/s, two runs | 53 | 17 | 22 | 21 | 0 | 10 |

A new token's first private read still awaits its whole examination, with several commits in sequence. Those are 1.4% of all pulls, so they alone can fail a run. That is the next thing to remove.
We did not find out why the first four seconds are worse.

## Guesses that led nowhere

Both were looked at once, on a busy machine, at 5 Gb/s in a debug build. Nothing was changed.

- **SQLite's lookups cost too much,** since each parses `BEGIN` and `ROLLBACK`. Their threads had 6% of the node's processor time, and parsing was a small part of that.
- **The first seconds are slow because a new log must grow,** so that each sync also writes its size. A sync's median was 1.7 to 7.2 ms before the first checkpoint, and 1.6 to 6.9 after.

Not tried: reading the metadata file into the kernel's cache at the start. At 44 Gb/s, pulls of the first tenth of a second lost 100 to 250 ms in `metadata`.
