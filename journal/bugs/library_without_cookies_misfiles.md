# huggingface_hub without Xet can still keep a newer version under an older one's name (open, in a narrow form)

**How it showed.** Xet is switched off, and a path on a branch is overwritten with as many bytes after a download's HEAD. The library keeps
the new bytes under the old hash and commit if its GET has lost [the HEAD's cookie](library_files_newer_under_older.md). Releases 0.32 to
0.36 throw their cookies away when a connection fails, and hf_transfer has none. In any release, a second thread's HEAD replaced the cookie.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Such a GET is the very request with which `HfFileSystem`, or the second thread, must get the newer version.

**Fix.** For the forgetful releases, a HEAD leaves a memo in the metadata of what its token was told of that path (`gateway/src/compat/head_memo.rs`). For ten minutes,
any gateway then refuses once a GET of other content that has no cookies. `HfFileSystem` asks the API first, and is given a cookie there. We had feared that readers could fill the store
with such notes, so memos have a fixed room: 256 boards of 32 in each partition (`catalog/src/memos.rs`). While the metadata is full, reads go on, and each node keeps its own.

From 1.8 on ([earlier releases need them](xet_holes_are_cached.md)), a HEAD whose cookie names other content is sent no Xet headers, and leaves that cookie alone (`follows_older_head` in `gateway/src/compat/resume.rs`). The second thread then
goes on at the signed URL, so a GET that comes back to the path is the first thread's, and is refused. Release 2.9 says in its `Accept` header whether `HF_HUB_DISABLE_XET` is set,
and is then never sent those headers.

**What remains.** The GET has no cookies, *and* another process with the same token and `User-Agent` has been told of the newer version. The gateways then see HEAD, overwrite,
HEAD, and a GET without cookies. They see the same from hf_transfer whenever a user downloads one version and then the next, and that must be served. Leaving out the Xet headers
there too would take Xet from every download of a next checkpoint by those releases. The second thread also remains for a file of over 50 GB, which needs those headers,
and for a second overtaken download in one process, since the first one's refusal erases the cookie. Naming a commit is safe, and so is `snapshot_download`.

**Test.** `nor_does_it_when_its_retry_reaches_another_gateway` and `nor_does_it_when_another_thread_has_been_told_of_the_newer_version` in
`lab/scenarios/tests/clients/overwrites.rs`. `nor_does_it_when_it_has_no_cookies_and_its_token_has_been_told_of_the_newer_version` is expected to fail.

**Cost.** A new table, `memos`, of at most about 400 KB in each partition. A HEAD of a large file on a branch by releases 0.30 to 0.36 costs one more read, and a write unless the same was written in the
last minute. One GET without cookies may be refused although it is honest: that of a new thread which reuses an `HfFileSystem`. From 1.8 on, a process that has asked about a path
downloads its later versions without Xet, until 36 other paths have pushed the cookie out, and its next stream of that path is refused once. Not measured.

**Narrowed since.** It remains before 1.0 for a file of over 16 MiB. [Withholding Xet's headers there too](../xet-on-branches.md) caches files with holes, and [no guard can prevent that](../xet-on-branches.md#why-that-patch-can-have-no-guard).
