# Requests that a deletion overtakes

## The problem

The torture run found five wrong answers that had one shape: a repository was deleted while a
request for it ran. Each showed about once in a million operations. Three were mended where they
showed, one at a time. One of those mends was itself wrong: it told a copy that had been made that
its repository was gone.

The last two, from their histories:

| Seen | First guess | Cause |
|---|---|---|
| A download batch offered a purged file (seed 9410) | A refused upload had made its root | Right. The check after its copy to the legacy hub refused it. |
| A new tag got a 503 with no fault (seed 3023609388) | The switch did not wait long enough for it | Wrong: that repository never switched. It was deleted and made again, born switched, while the gateway waited a second for its own disk. |

## Options

| Option | Verdict |
|---|---|
| Mend each as it is found | Finding one takes hours of load. |
| Clear a deleted repository only after a delay | An answer would rest on a clock, and it does nothing for writes. |
| Make a deletion wait for requests | Every read would have to write. |
| **One rule, and a test that tries every order** | Chosen. |

## The rule

A request is answered as if it had come wholly before the deletion, or wholly after
(`crates/hub/src/concurrent_delete.rs`).

- What a request *found* is good. What it *missed* may have been cleared, so it is believed only if
  the repository is alive afterwards. That costs listings and refusals one more read. A resolve
  that finds its file pays nothing.
- A write that took effect may have been seen, so it came before, and is acknowledged. A deleted
  repository owes nothing, so this breaks no promise. `switch.pml` has no deletions, so this rule
  rests on that argument and on the simulation.

## The test

`lab/simulation/src/overtaking/` halts one request before its nth call to any store, for every n.
A rival then runs to its end, and so does a collection with no grace. Each race is run again with
that call taking effect and losing its answer. The answer, and what is left, must be those of one of
the two plain orders, and a refused request must not have been seen.

There are 31 requests, five stages of migration and seven rivals: about 2,400 races for each rival, in
about 15 s. On the code from before the rule, 988 of 16,996 races ended wrongly, in 25 of the 31
requests. Both of the answers above were among them. Now none does, with the second exception below.

## A branch that is deleted

The design applies a commit anew whenever the refs at the switch do not show it. But they also fail to show one
that was made, read, and deleted with its branch, all while its gateway was frozen. That one got a 404, and on a
branch that had been made again it was applied twice. We had found this by reading and written it down as
too unlikely to mend. [The next torture run](fault-runs.md#earlier-commits) met it.

Only a deletion takes a commit off a legacy branch, so the gateway now asks the legacy hub. If the branch there
lacks the commit too, and agrees with what the switch saw, the commit came before the deletion and is acknowledged.
The second condition matters: a deletion that itself crossed the switch has had no effect here, and must not excuse
the loss of a commit. `switch.pml` has no branches to delete, so this too rests on argument and a scenario.

Both rules were later found to be too generous, and the model now has deletions: see [absence.md](absence.md).

## What is left

- A commit that the switch missed, in a repository that is deleted before its gateway looks, is
  acknowledged even if its `parentCommit` no longer held. Nothing is left to tell it from one that the
  switch saw.
- Before `migrate start`, the files of an overtaken upload may land in the next repository of that
  name. The legacy hub takes them by name.
- A duplicate whose source is deleted is refused, and leaves an empty repository. (Since
  [fixed](one-moment.md): it now leaves nothing.)
