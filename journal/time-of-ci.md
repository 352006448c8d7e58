# How long the checks take

They took 20 to 37 minutes on 32 cores, and were to take under 15.

The steps used to run one after another, and a build leaves most cores idle while it waits for one crate. Now the build, the lints, the models and the fetching of tools run side by side,
and the tests then have the machine to themselves. The scripts of known issues, which cannot fail the run, have a command of their own. Nothing is built with debugging information.

| Commit | The machine | Build | Tests |
|---|---|---|---|
| `a985470` | Shared with eight other builds | 5 min | 22 min, for 1,867 |
| `a35e32d` | The same, and then nearly quiet | 18 min | 12.5 min, for 1,986, of which 11 runs of torture did not start |

Torture mounts a `/dev/shm` of its own, so it cannot run from a target directory there. That is why those 11 did not start.

**The target is not shown to be met.** A fresh build on a quiet machine has not been timed.
