# New tokens flood the legacy hub

**How it showed.** An owner had 2,000 switched repositories, and 20 new tokens each made one read. The hub got its full 300 requests a second for 137 s, although `migrate request-rate` was 20.

**Found by.** A stress test.

**Cause.** Each token was tried on 16 repositories at a time, outside every limit.

**Fix.** After an owner's first 16, a node makes 16 trials at a time for all tokens together, and each takes its turn in the operator's rate. The turn is taken before the trial's timeout begins.
The workers' window was not used, since that timeout would then have run out in its queue.

**Test.** `a_new_tokens_trials_keep_to_the_operators_limit_on_requests`.

**Cost.** Under a low limit, such a token waits longer for that owner's repositories that were made in Tessera. Those from the hub are tried at once, as before.
