# huggingface_hub returns its older file when no gateway answers (open)

**How it showed.** A path was overwritten, the only gateway was frozen or killed, and `hf_hub_download` returned the version before from its cache, without an error.

**Found by.** The review of 89b5310.

**Cause.** After a failed connection or a timeout, the library reads `refs/BRANCH` in its cache, and returns `snapshots/COMMIT/PATH` if that exists. It takes the same branch of its code offline.

**Fix.** None is possible. No byte of ours reaches that call, so only an earlier reply could change it, by what it left in the cache. That is the ETag, the commit and the content.
We tried both ways with a toy server, on releases 0.16.4, 0.36.0 and 2.9.0, once each:

| The earlier reply | Then, from a running server | From a dead one |
|---|---|---|
| `Cache-Control: no-store, must-revalidate`, and `Expires: 0` | not tried | **stale** in all three |
| The branch's name as `X-Repo-Commit`, so that no ref is written | **stale** in all three | an error in all three |

The library writes the ref for any other value, and any other value is what it needs to tell two versions apart. So the one reply that stops the fallback makes every download stale, with no fault at all.
What helps is a second gateway behind a load balancer, `force_download=True`, or naming a commit. A gateway that still runs [makes the library wait](../stale-caches.md).

**Test.** `lab/scenarios/known-issues/limits/dead_gateway_stale_cache.py` is expected to fail.

**Cost.** None.
