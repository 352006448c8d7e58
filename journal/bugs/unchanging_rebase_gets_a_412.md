# A rebased commit that changes nothing gets a 412

This is meant, and the documents now say so.

**How it showed.** A check of the promises without load [left one 412 untraced](../fault-runs.md), and kept no record of it. So we cannot prove that this was it.

**Found by.** Among the promises that it sampled, only conditional downloads, S3's conditions and conditional commits can give a 412. We compared 1,200 random commits, plain, with a parent and with `rebase`, with what `hub-api.md` said.

| Build | Side of the switch | As documented | A 412 that was not | Landed past [a revert](rebase_overlooks_a_reverted_change.md) |
|---|---|---|---|---|
| 0ec98d25 | Before | 599 | 0 | 1 |
| 0ec98d25 | After | 555 | 43 | 2 |
| With that fix | Before | 600 | 0 | 0 |
| With that fix | After | 557 | 43 | 0 |

Downloads and S3 were not tried.

**Cause.** All 43 carried inline bytes that their parent already had. No tree would show that such a commit has landed, so a late copy could [undo a purge](../rebased-commits.md), and it is held to the head.

**Fix.** None in the code. Nothing is lost, and the commit succeeds on the new head.
