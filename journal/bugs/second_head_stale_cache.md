# huggingface_hub 1.30 to 2.5 returned an older file from a gateway that ran

**How it showed.** One of two gateways was cut off from etcd. A download's HEAD was answered by the other, and yet after ten seconds the library returned the version in its cache.

**Found by.** A tester of the clients and connectors.

**Cause.** Those releases follow every redirect to the same host, so they sent a second HEAD, to the signed URL. Only the HEAD at `resolve` is [kept from silence and errors](../stale-caches.md).
The tests had no release between 1.23 and 2.9.

**Fix.** Their HEAD gets the usual headers with a 200. They take the signed URL from its `Location` all the same, and send no second HEAD. Release 2.5.0 is now among those that the tests run.

**Test.** `no_release_sends_a_second_head_whose_failure_it_would_hide`.

**Cost.** None. The first form of this fix also told them of Xet for every file, which [caused a bug](new_library_without_cookies_misfiles.md).
