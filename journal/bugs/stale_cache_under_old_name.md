# Under an old name, a slow gateway let huggingface_hub return its stale file

**How it showed.** The legacy hub was slow. A HEAD under a renamed repository's old name met ten seconds of silence, and the library
returned the version before an acknowledged overwrite.

**Found by.** The review of 89b5310.

**Cause.** The guard was around one route's handler. Old names are looked up outside it, and so are refusals for lack of memory.

**Fix.** The guard is around everything that the clients' address serves (`gateway/src/compat/stale_cache.rs`). It also covers the statuses 408, 409,
413 and 429, which the library takes for leave to use its cache as well.

**Test.** `a_head_is_answered_in_time_while_an_old_name_is_looked_up` in `lab/scenarios/tests/clients/stale.rs`.

**Cost.** The library shows an obscure error for those four statuses too.
