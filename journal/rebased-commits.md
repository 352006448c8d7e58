# A commit that depends on its own paths

**The problem.** `tessera push` named the head as its parent, so that a late attempt could undo nothing. Beside one busy writer it [lost ten races and gave up](bugs/busy_branch_starves_a_push.md).

| Option | Verdict |
|---|---|
| A last attempt with no parent | Tried earlier: [it landed over the next push](bugs/late_push_undoes_its_rerun.md). |
| Each path's expected content | No. A push of B lands by its retry, the next push puts A back, and the first attempt then finds A and lands again. |
| No commit since the parent has touched any path | Chosen in the end. We had thought that it takes paths times commits in requests, but one request asks about 500. |
| All paths are as at the parent, and one changed path has been so in every commit between | Chosen at first. It is enough for a push, but [overlooks a revert](bugs/rebase_overlooks_a_reverted_change.md). |

The paths include those that the push leaves out as unchanged (`keptFile`). Otherwise a rival, or a stale replica, could leave the branch without one of its files.

After the switch the check runs in each attempt of the catalog's commit, which already has turns and precedence. Before it, the commit joins the gateway's queue like any without a parent, is checked
against commits by their ids, and is sent with the checked one as its parent. Each attempt checks only the commits since the last.

The condition is a field in the body, beside `parentCommit`. A gateway of 020d30f refuses unknown fields, and the push then sends the commit with its parent alone. A hub that ignored the field would hold it to
that parent, which is stricter. A query parameter in place of the parent would have been ignored in silence.

A commit whose answer was lost need no longer be its parent's child, so all later commits with its title are examined.

A file's deletion [is rebased too](bugs/busy_branch_starves_a_push_that_deletes.md).

**What remains.** A commit that changes no tree and carries inline bytes, as when it heals or brings back a small file, is still held to the head after the switch: nothing would show that it had landed,
and a second copy could undo a purge. Before the switch, a push that changes nothing makes an empty commit if the branch is too busy for the hub to confirm a head.
