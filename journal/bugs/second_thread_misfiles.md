# In huggingface_hub 1.0 to 1.7, a second thread can make a download misfile (open)

**How it showed.** Xet is off, and a path is overwritten with as many bytes between a download's HEAD and its GET. Another thread of that process asks about the path in between, and so replaces the HEAD's cookie.
The GET is given the newer version, which the library keeps under the older commit.

**Found by.** The work on [`xet_holes_are_cached`](xet_holes_are_cached.md), whose fix opened it again for these releases.

**Cause.** Their threads share their cookies, so nothing tells the two threads' GETs apart.

**What was tried.** The second HEAD was sent no Xet headers, as it still is from 1.8 on. That is undone here, because these releases may run hf_xet 1.2, and do not say so. They would then cache files with holes, with their default settings.
Name a commit, or leave Xet on.

**Test.** `lab/scenarios/known-issues/wrong/second_thread_misfiles.py`, which is expected to fail.

**Cost.** None.
