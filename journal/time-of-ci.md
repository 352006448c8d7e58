# How long the checks take

They took 20 to 37 minutes on 32 cores, and were to take under 15.

The steps used to run one after another, and a build leaves most cores idle while it waits for one crate. Now the build, the lints, the models and the fetching of tools run side by side,
and the tests then have the machine to themselves. The scripts of known issues, which cannot fail the run, have a command of their own. Nothing is built with debugging information.

| Commit | The machine | Build | Tests |
|---|---|---|---|
| `a985470` | Shared with eight other builds | 5 min | 22 min, for 1,867 |
| `a35e32d` | The same, and then nearly quiet | 18 min | 12.5 min, for 1,986, of which 11 runs of torture did not start |
| `251e10b` | Nearly quiet, with other projects' crates built | 4 min | 13 min, for 1,998 |
| `728f607` | CI's own, from nothing | | 19.7 min in all |
| `886d68f` | A load of 90 to 130 | 15 min | 17.5 min, for 2,058, of which three failed |
| `0b944f8` | The same, at a higher priority | 7 min | 12.7 min, for 2,069 |
| `bb81bba` | CI's own, from nothing | | 18.8 min in all |
| `bb81bba` | From nothing, beside some type checks and a runaway model | 5.1 min | 10.6 min; 16.0 in all |
| The same, with 32 scenarios at once | A load of 90 to 120 | | 10.6 min, with no failure |

Torture mounts a `/dev/shm` of its own, so it cannot run from a target directory there. That is why those 11 did not start.

On `251e10b` the tests took 773 s, and so did the 13 that start Ceph, added up. Their group allowed two threads, and each asks for four, so they ran one at a time, where we had meant two.
From `886d68f` two run at once, and the tests that wait out long timeouts begin early. A run uses 220 to 260 processor minutes, so 32 cores need at least 7 to 8.

The three failures were a real [growth in memory](first-seconds.md), a browser's test that relied on the earlier default for CORS, and a planted loss that the simulation's checker filed under the wrong promise.

A second run of the same code failed one test of 2,069, which then failed in 1 of 48 runs by itself. It read with a new token that only some of an owner's repositories accept, and raced the examination that
takes such a token's rights away. It now holds that examination at a gate, and passed 300 of 300.

In the run from nothing, all 32 of nextest's slots were taken throughout, yet the tests use only 138 processor minutes, which is 4.3 minutes of 32 cores. Each scenario counted as two threads,
and most of them wait. Now only torture and the laboratory's own count as more than one, and three clusters with Ceph run at once.
The build cannot use more cores: its last three minutes are one chain, from `metadata` through `hub-takeover` (57 s before its dependants can begin) and the simulation to `tessera-lab`.
