# An overwrite makes a download by huggingface_hub fail (open)

**How it showed.** With Xet switched off, 0.36 got a 412 under load, without any fault. Its path had been overwritten between its HEAD and its GET.

**Found by.** The recorder.

**Cause.** The library names its file after the HEAD, so it [must not be given the newer content](library_files_newer_under_older.md), and is refused.

**What was tried.** The HEAD left its commit in a cookie, and a GET from the start that had been overtaken was resolved at that commit. That GET erased the cookie, and so did a listing of the path.
The download then succeeded. But a HEAD that no GET follows, as when the file is cached, leaves its cookie behind. A process that had used `HfFileSystem` before then streamed the older version,
after the overwrite had been acknowledged: its stream asks the API nothing, so the gateway sees the same HEAD and the same GET as in an overtaken download. A stale read is worse than a refusal, so this was undone.

**Test.** `known-issues/wrong/overwrite_refuses_library_download.py`, which is expected to fail.

**Cost.** None. Run the download again, or name a commit. Release 2.9 says that Xet is off, and is not affected.

**Narrowed since.** It remains before 1.18 for a file of over 16 MiB, and where 2.9 and later lack hf_xet. [Withholding Xet's headers there too](../xet-on-branches.md) caches files with holes.
