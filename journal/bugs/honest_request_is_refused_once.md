# The guards against retries and mixtures refused honest requests (open, in narrower forms)

**How it showed.** With real clients and no fault, each of these got a 412:

1. Behind a proxy that drops cookies, an upload of A after A and B, for 15 minutes.
2. The first deletion of a file, if other processes had made two commits with its title, of which the second added the file.
3. Before 1.0, a thread of a pool that read a file of `HfFileSystem`, which had been overwritten, listed and opened anew. That is how pyarrow reads.
4. An upload of A, after the same process had uploaded exactly 256 files, and another had then uploaded A and B with the same title.
5. In 0.36, a stream of `HfFileSystem`, after the same process had downloaded two versions of that path.
6. One of 960 uploads by twelve threads, each of which wrote A and B in turn. A late reply to another thread can put an older cookie back.
7. In 2.6 and 2.8, with a 503, a GET without cookies after an overwrite, if any process with that token and agent had downloaded the older version. `HfFileSystem.get_file` sends one after a fork, with Xet off.

**Found by.** Not recorded. It came to light during the work on other fixes. A tester of the fixes found 7, which is the price of [one of them](new_library_without_cookies_misfiles.md).

**Cause.** The guards against [a retry that undoes a commit](retried_folder_upload_undoes_commit.md), [a mixed read](file_system_read_mixes.md) and
[a misfiled download](library_without_cookies_misfiles.md) go by cookies, and refuse when in doubt.

**Fix.** 1, 4 and 6 came from the cookie of commits, which is gone: such a repeat is now [always refused](retried_folder_upload_undoes_commit.md), with its ways out. 2: an earlier try of a deletion must have had
the file before it. 3: a thread that has never been sent a listing is refused only a block that starts where its last one ended. 5: before 1.8, [each HEAD renews the cookie](xet_holes_are_cached.md).

**What remains, and why.** 7: that GET is the same as the overtaken download of another thread. It is refused once, and succeeds when it is run again. Without the guard, a wrong file is cached in silence, which is worse.

**Test.** `a_first_deletion_is_not_taken_for_a_repeat` in `lab/scenarios/tests/clients/repeats.rs`, and
`a_pool_of_threads_reads_a_file_that_is_opened_anew_and_does_not_read_on` and `a_stream_is_served_after_downloads_of_two_versions` in `overwrites.rs` beside it.
The script `honest_request_is_refused_once` shows 7, and is expected to fail.

**Cost.** One more cookie. Before 1.0, a thread that never lists can seek into another version. Not measured.
