# Before huggingface_hub 1.8, a second thread can make a download misfile (open)

**How it showed.** Xet is off, and a path is overwritten with as many bytes between a download's HEAD and its GET. Another thread of that process asks about the path in between, and so replaces the HEAD's cookie.
The GET is given the newer version, which the library keeps under the older commit.

**Found by.** The work on [`xet_holes_are_cached`](xet_holes_are_cached.md), whose fix opened it again for these releases.

**Cause.** From 1.0 on, threads share their cookies, so nothing tells the two threads' GETs apart. A tester of that fix showed the same before 1.0,
if the threads are given one session, or if the download loses its cookies after a thread that had asked before asks again.

**What was tried.** The second HEAD was sent no Xet headers, as it still is from 1.8 on. That is undone here, because these releases may run hf_xet 1.2, and do not say so. They would then cache files with holes, with their default settings.
A tester tried, in a proxy, to withhold the headers and refuse the resume at the signed URL. That turned the holes into one 412, but a partial file that has its full length sends no GET at all.
The second HEAD is the same request whether Xet is on or off. Name a commit, or leave Xet on.

**Test.** `lab/scenarios/known-issues/wrong/second_thread_misfiles.py` and `nor_does_any_release_when_that_thread_shares_its_cookies`, which are expected to fail.

**Cost.** None.

**Narrowed since.** It remains before 1.8 for a file of over 16 MiB. [Withholding Xet's headers there too](../xet-on-branches.md) caches files with holes, and [no guard can prevent that](../xet-on-branches.md#why-that-patch-can-have-no-guard).

**The last design was tried, and stops ordinary use.** A proxy served no GET after HEADs of two versions. Release 0.36 without Xet then could not download a file, upload its next version and download that. Without the proxy it could.
