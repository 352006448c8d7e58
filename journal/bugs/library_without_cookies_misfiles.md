# huggingface_hub without Xet can still keep a newer version under an older one's name (open)

**How it showed.** Xet is switched off, and a path on a branch is overwritten with as many bytes after a download's HEAD. The library keeps
the new bytes under the old hash and commit if its GET has lost [the HEAD's cookie](library_files_newer_under_older.md). Releases 0.32 to
0.36 throw their cookies away when a connection fails, and hf_transfer has none. In any release, a second thread's HEAD replaces the cookie.

**Cause.** Such a GET is the very request with which `HfFileSystem`, or the second thread, must get the newer version.

**Fix.** In part (`gateway/src/api/forgetful.rs`). For those releases, a node remembers for ten minutes what it last told each token of each
path, and refuses once a GET of other content that has no cookies. `HfFileSystem` asks the API first, and is now given a cookie there. What
remains is a GET that reaches another gateway than its HEAD did, and the second thread. Sharing the memory would make every HEAD a write
of metadata that anyone can cause, and nothing tells the two threads apart. Naming a commit is safe, and so is `snapshot_download`.

**Test.** `nor_does_it_when_a_failed_connection_has_cost_it_its_cookies` in `lab/scenarios/tests/clients/overwrites.rs` passes.
`nor_does_it_when_another_thread_has_been_told_of_the_newer_version` is expected to fail.

**Cost.** Within ten minutes of a HEAD of a path that is then overwritten, one GET without cookies under the same token may be refused
although it is honest: that of a new thread which reuses an `HfFileSystem`, or of hf_transfer behind a load balancer. Not measured.
