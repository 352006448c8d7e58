# An untried token's download waited two minutes for its 503

**How it showed.** A private repository switched, and was then deleted on the hub. A download with its owner's next token got its 503 after 120 s.

**Found by.** An attack on the fix of [`lost_repository_keeps_new_token_out`](lost_repository_keeps_new_token_out.md).

**Cause.** The refusal was of the kind that may pass, and a gateway holds such requests for two minutes. This one lasts until the operator waives `denied`.

**Fix.** If the hub has answered the trial, or a salvaged repository can never have one, the 503 comes at once and says so. A trial that fails or is slow is still waited for.
huggingface_hub does not fall back on its cache, since it [never sees a 503](../stale-caches.md) when it asks what a revision means.

**Test.** `a_download_waits_for_a_trial_that_fails_but_not_for_one_that_is_answered`.

**Cost.** If the hub falsely refuses everybody for a moment, a read by a token that is still untried there fails, as a write always did. It used to wait.
