# No node serves below the previous release's format level

## The problem

A node could run beside any release since 89b5310. So 36 places in 14 crates asked whether the store had reached level two, three or four, and most had a second path that almost no test took.

## The options

| A new node meets a store below level four, and older nodes | |
|---|---|
| It serves beside them. | This was the rule, and needs every check. |
| It raises the level at once. | That is safe, but an operator who began a rolling upgrade by mistake would lose all other nodes, with no way back. |
| **It waits, and raises the level once they have gone.** | The old nodes keep serving, and the log names them. |

The wait is the loop that already decided when the level rises, run before the node serves. `models/format.pml` is unchanged: a writer still uses a format only after it has read that the level has risen.

With the checks went the listing of nodes at level one, the claim that barred version 0.1, and the planted fault that kept a store at level one.

## What stays

- **The engines' code for level one.** A store is opened, and its cells are joined, before the level rises. Raising it first would shut out the old nodes before the new one had proved its settings.
- **Backups at old levels,** so that the backup before an upgrade can be restored by the old release.
- **Every reader of an old record,** and the steps that complete the records of version 0.1. Those ask the legacy hub, so they cannot run before serving: a hub that is down would keep the store down.
- **The checks of level five,** which a rolling upgrade from 0.3 needs.

## `hub-takeover` did not shrink

The target was under 27,908 lines, from 29,512. Deleting its eight checks saved 12 lines. A search for public items that nothing names found none there.
A search for runs of four or more repeated lines found signatures, fields and wiring, and no logic. One shared struct for the parts' handles would save a few hundred lines, but would undo the rule that [a part holds only what it uses](structure.md).
What could reach the target is to drop the trials of tokens, in favour of an export by the operator. That changes a documented use, and was not done.

## Settings

`inspect_reused = false` gave up *saved*, and a node now refuses it. `true` is still accepted, since users would gain nothing from that break.
The store keeps the option for tests alone: a read-back would hide faults of the pins from the simulation.
No other setting was deleted, for the same reason. `serve --help` shows 14, and `config --help` all.
