# After a change of the operator's token, `verify` took back trials that had succeeded

**How it showed.** Copies waited for their switch, the hub's operator token was changed, and `verify` was run. After a salvage, the owner's token got a 503 in her own repository.

**Found by.** A tester of the fix for [`rehearsal_misses_blocks`](rehearsal_misses_blocks.md), which caused it.

**Cause.** The kept tokens can no longer be read after such a change. `verify` treated each as untried on every copy, as a worker does on a new one.

**Fix.** It leaves such a token what it has shown (`migration/src/trials.rs`). A switch still withholds for itself.

**Test.** `a_new_operator_token_does_not_take_back_a_trial_that_has_succeeded`.

**Cost.** A limit that such a token has gained since its trial is lost at a salvage, as it was before either fix. `verify` names the token.
That was the known issue `rehearsal_keeps_a_stale_trial`, which [grants](../grants-after-a-salvage.md) have since closed.
