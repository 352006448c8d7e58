# A commit that missed the switch, and then met a deletion or a rename

**How it showed.** With no fault, a commit raced its repository's switch and deletion, and got a 503.

**Found by.** The recorder's `load`, with seed 963470957. Its record was not kept, so the order below was found by reading, and reproduced with gates.

**Cause.** The commit landed on the legacy hub after the switch, and its gateway found the repository alive. The deletion came before it could be applied anew, and every refusal there was turned into a 503.

The neighbouring case was worse. If the repository had gone *before* the gateway looked, the commit was acknowledged, since a deletion would have taken it anyway. But a rename ends an incarnation too, and a deletion can be undone.
**So an acknowledged commit was missing from the renamed or undeleted repository.** Only `verify` would have found it, and put it on a branch.

**Fix.** While the incarnation has an heir or can be undeleted, a commit that the switch did not see counts as missed. Nobody has seen it. After a deletion it gets a 404, as if it had come a moment later. After a rename it gets a 503.

A commit that the hub has made is otherwise never refused, because a restore could show it. Here the restore repeats the deletion (`models/removals.pml`). No model has both the switch and that deletion.

**Undone in part.** After an undelete, `verify` kept that commit on a `legacy-` branch, so the 404 had had an effect. It is now a 503, like every other commit that the hub has made and that cannot be applied anew. So this race can again give an error with no fault.
To record the refusal was rejected: an undelete or a restore can miss that record.

**Test.** `a_commit_that_misses_the_switch_of_a_repository_which_is_then_deleted_is_not_called_refused` and `a_commit_that_misses_the_switch_and_a_rename_is_not_acknowledged`.
