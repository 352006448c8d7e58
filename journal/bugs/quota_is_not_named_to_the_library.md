# A refusal over a quota had no error code

**How it showed.** huggingface_hub 2.10 raised a plain error that advised checking the token, so a script could not catch `StorageLimitError` and delete old checkpoints.

**Found by.** A trial of newer clients.

**Cause.** The library chooses its exception by `X-Error-Code`, and we sent none.

**Fix.** Every such refusal has the code `StorageLimitReached`, including the two that hide the account's figures from a stranger.

**Test.** `a_refusal_has_the_code_that_the_library_knows` in `lab/scenarios/tests/store/quotas.rs`.

**Cost.** None.
