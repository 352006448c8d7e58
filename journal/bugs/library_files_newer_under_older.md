# huggingface_hub kept a newer version under an older one's name

**How it showed.** With Xet switched off, the path was overwritten between the library's HEAD and its GET. The library kept the new bytes
under the old hash and commit. Also, a HEAD by any thread let a stream of an older version resume.

**Found by.** The review of 89b5310.

**Cause.** The library ignores the signed URL of a HEAD that has Xet headers, and asks for the path again. We believed that nothing marked
that GET, although it carries the HEAD's cookie. There was one cookie for all paths, and it said only what had last been named.

**Fix.** Each path has two cookies (`gateway/src/compat/cookies.rs`). One says what the last HEAD named, and a GET of other content is refused and
loses that cookie. The other says what the process has been given, and decides whether it may resume. The refused GET may be a stream of
`HfFileSystem`, so the status is a 503 in the releases where only streams repeat one. We first sent a 503 to all, and 0.36 repeated its
download. A process keeps the cookies of its last 36 paths, since the library copies all its cookies for each request. A GET that has lost
its cookie [cannot be protected](../../docs/reference/promises.md#what-no-server-can-do).

**Test.** `the_library_never_files_a_newer_version_under_an_older_commit` and `another_head_in_the_process_does_not_let_a_stream_resume` in
`lab/scenarios/tests/clients/overwrites.rs`. Two more tests there guard against refusing a stream, and against too many cookies.

**Cost.** A download that an overwrite overtakes can fail, and must be run again. Up to 2.5 KB of cookies on each request, and 60 bytes more for each thread. If a process has downloaded a path that is then overwritten, its next
`HfFileSystem.get_file` of that path fails once, and in releases 0.35 to 1.7 so does a stream. A process that was given two versions of a
path cannot resume there. Not measured.

**A bug of this fix.** Threads that share their cookies each added one, and all dropped the same eight. With 32 threads the header passed
8 KiB, and a proxy with nginx's limit then refused every request of that process. Each path now drops another eight of the excess, and the
cookies are shorter. `the_cookies_of_many_threads_fit_in_a_header_that_proxies_allow` in `gateway/src/compat/cookies.rs` shows it for 64 threads.
