# Slow disks

## The problem

`a_gateway_that_caches_authority_is_caught` failed once, and its output was lost. It plants a bug that
shows only after a switch, and ran for a fixed 30 s. Here it found 67 to 102 stale reads in each of
three runs, so luck alone seemed no explanation.

Another run that failed beside it had kept its history, in which small writes took seconds. A preloaded
library that delays each `fsync` by 25 ms on average gave nearly the same counts: 7,779 operations
and 18 collections, against 8,659 and 18. With that library the failure came back. The machine was
shared for all these runs.

| Mean delay of a sync | Runs | The bug went unnoticed | Stale reads found |
|---|---|---|---|
| none | 3 | 0 | 67-102 |
| 10 ms | 1 | 0 | 6 |
| 25 ms | 5 | 1 | 0-22 |
| 40 ms | 4 | 3 | 0-2 |
| 50 ms | 1 | 0 | 4 |

## The test was wrong, and so was the system

The test assumed a speed. With `--outlast-switches`, clients now stay until their repository has
switched, and then do 30 things each. All three tests of planted bugs use it.

That showed the rest. At 40 ms, some busy repositories had not switched after five minutes.

| Cause | Change |
|---|---|
| Each imported commit was a transaction of its own, so clients wrote faster than a worker could import. | Up to 64 commits share one. |
| SQLite's waiters try ever more rarely, so a busy process kept its lock from the others. Heartbeats timed out. | Waiters try every millisecond. A writer that has seen company leaves a gap after each commit; a lone one never does. |

With both, the last of seven switched 55 s after the nodes started (one run). They were not measured
apart. A queue of file locks would be fairer, but a process that froze while it waited would stop all
the others, so it was not built.

## One more test that assumed a speed

A torture run fails if no collection finished under load. On the cluster one takes 5 to 7 s, and a node
is struck every few seconds. In one of eight runs on a busy machine (seed 2472041493) none finished,
though no promise was broken; the others had 3 to 28. Such a run now goes on, with load and faults,
for as long again. It fails if no sweep has finished after three such rounds. Going on without faults was tried
first, and rejected in review: a collector that never got through under faults would have passed.
