# huggingface_hub 0.32 to 0.36 cached a file that was mostly zeros

**How it showed.** Two processes shared a cache, with Xet on. The first had loaded version 1 of a path. The second was killed while it downloaded version 2. The first then loaded version 2,
and got 200 MiB of which at least 160 were zeros. They stayed in the cache under the right hash.

**Found by.** A tester of the clients. It came from the fix that [keeps Xet's headers from a second HEAD](library_without_cookies_misfiles.md).

**Cause.** hf_xet up to 1.2 writes the parts of a file at their offsets, so a partial file has holes. With Xet's headers the library fetches it anew. Without them it goes on from the file's end.

**Fix.** Releases before 1.8, which may run such an hf_xet, are always sent those headers (`may_leave_holes` in `gateway/src/compat/client.rs`).

**Test.** `a_process_that_has_the_older_version_does_not_finish_a_file_with_holes` in `lab/scenarios/tests/clients/overwrites.rs`.
The test of the earlier fix now sends its second HEAD from a new thread. **That is weaker before 1.0,** as a second reader found, since such a thread has no cookies.
Its old form is kept as `nor_does_any_release_when_that_thread_shares_its_cookies`, which is expected to fail.

**Cost.** Before 1.8, with Xet off, [a second thread can again make a download misfile](second_thread_misfiles.md), which is much the rarer of the two.
