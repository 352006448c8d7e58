# `verify` read every token too often

**How it showed.** With 3,000 tokens, verifying one repository read each token's records, and a whole round began again with the first token when its worker was killed.

**Found by.** A script that counted calls.

**Cause.** Every round listed the owners who have no token, and the job that asks the hub about tokens saved no progress.

**Fix.** Only a whole round lists those owners. The job notes its place in the round's record after every 256 tokens. It still runs on one worker.

**Test.** `a_round_goes_on_with_the_tokens_where_its_worker_died`.

**Cost.** One write for every 256 tokens. `verify --account` no longer says who lacks a token.
