# The library's failed downloads were counted as redirects

**How it showed.** Every download by huggingface_hub failed, and no metric showed a 5xx.

**Found by.** The review of 89b5310.

**Cause.** A failure was disguised as a 307 before it was counted.

**Fix.** The guard is now [outside everything else](stale_cache_under_old_name.md), so the true status is counted and logged. In the last
round of a wait the gateway gives up half a second before the guard would, so that this is counted too.

**Test.** `a_failure_that_is_disguised_is_counted_as_a_failure` in `lab/scenarios/tests/clients/stale.rs`.

**Cost.** The redirects that only tell the library to wait are no longer counted, and have no request id.
