# `verify` published what had been squashed after an export

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** After an export and a squash, `verify` put the squashed history, with its secret, on a public `legacy-` branch. It brought deleted branches back in the same way.

**Cause:** It knew an exported commit only while our ref of the same name still led to it.

**Fix:** A commit that the store already has is no late write. A commit that is imported after the switch is marked in the same transaction, until it has its branch, so a round that is broken off loses nothing. A true late commit on top of a squashed history gets no branch either, and a note names it.

**Test:** `verify_brings_back_nothing_that_was_squashed_or_deleted_after_an_export` in `lab/scenarios/tests/migration/export.rs`.

**Cost:** a ref that somebody makes on the hub directly, at a commit that Tessera has, gets a note and no branch.

**What remains:** the `legacy-` branches that release 0.4 made stay until their owners delete them. [The design](../export-and-verdicts.md) has the options and the costs.
