# Three heuristics, each compared once

## The problem

A review listed three mechanisms whose gain nobody had shown in a fair comparison: the fragmentation cap, the ramp with which a listing enrols
repositories, and `courtesy`, which withheld up to three quarters of a node's copies while timers fired late or forwarded reads were slow.
[The cap](fragmentation.md#and-then-no-cap-at-all) has its own page, and is gone.

## The method

One build, with a throwaway variable to switch each off, ran `tessera-lab bench --seconds 10` with and without in turn, three times each, with new seeds.
The machine had 32 cores and ran nothing else, but **its host was busy**: the processors waited 75 to 88 s in each round of 100 s with the heuristics, and 126 to 189 s without.
That favours both heuristics. The benchmark had 64 tokens that were never examined again, so that those waits could not hide a difference.

| Pulls on time by the worse protocol, % | With | Without |
|---|---|---|
| `courtesy`, embedded, past saturation at 44 Gb/s | 62.0, 72.2, 36.7 | **71.9, 92.4, 88.3** |
| Migration in those runs, % of the reads | 4.3, 9.2, 2.6 | 5.5, 19.5, 17.2 |
| `courtesy`, 8 Gb/s with the legacy hub's link held to 600 MB/s | 100, 99.5, 99.0 | 99.7, 99.3, 100 |
| The ramp, `--cluster` at 10 Gb/s | **98.0, 85.2, 88.5** | 75.3, 80.3, 81.4 |
| Migration in those runs | 24.2, 24.6, 21.0 | 12.8, 17.6, 17.9 |
| Late pulls of their first four seconds | 2, 51, 30 | 41, 38, 22 |

## The choices

**`courtesy` is deleted.** It gained nothing in either situation that it was built for, although it had the quieter host. We did not find out why it lost.
[Its turns](migration-rate.md) lasted only while a piece was awaited, so they never held back the work that uses the processor; lower priority does that.

One earlier comparison points the other way, and we did not trust it. At 24 Gb/s with 4,096 tokens, one run with `courtesy` had 98.9% on time and two without had 90.6 and 89.8%.
The host spoiled the other three (10 to 25%). Of those three runs' 284 late pulls, 275 lost most of their time waiting for a token to be examined.

**The ramp stays.** Every run with it beat every run without, as [on separate machines](legacy-load.md#enrolling-repositories-gradually). The evidence is weak: the host favoured it, and the
late pulls of the first seconds, which it is meant to prevent, were no fewer. But nothing here would justify deleting it.
