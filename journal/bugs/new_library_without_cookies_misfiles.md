# huggingface_hub 1.33 to 2.8 kept a newer version under an older commit

**How it showed.** Xet was off, a gateway refused connections just after a HEAD, and the path was overwritten meanwhile. With two threads, the cache then had the new bytes under the old commit.

**Found by.** A tester of the fixes.

**Cause.** Those releases repeat a GET whose connection is refused, and another thread's failure drops the cookies of the whole process. Only 0.30 to 0.36 had [the memo that stands in for them](library_without_cookies_misfiles.md).
Releases up to 2.5 had been safe, since they never learnt of Xet, until [a fix](second_head_stale_cache.md) told them.

**Fix.** Releases 1.30 to 2.5 learn of Xet only for a file of over 50 GB, so they fetch any other at its signed URL, as before. Releases 1.33 to 2.8 get the memo, with [what remains](library_without_cookies_misfiles.md) of that bug.

**Test.** `nor_do_the_later_releases_that_lose_their_cookies`.

**Cost.** The memo's cost now falls on 2.6 to 2.8 too. Releases 1.30 to 2.5 still download single files without Xet.
