# A heavy request lost its task's values

**Found by** a test of the core, in two ways.

**How it showed.** While disks were slow and a migration ran, a commit with a megabyte of inline files took over 90 s. And a purge of 20,500 hashes that a deletion overtook got a 404, although it had taken files (`large_purge_gets_a_404_after_it_took_files`).

**Cause.** A request that has charged 4 MiB is polled on a thread of lower priority, and only its meter went along. There it was no longer part of a request, so its packs gave way like a migration's.
Nor did its writes count among its effects, by which a gateway decides whether it may answer with a 4xx.

**Fix.** Each such step inherits both (`in_turns` in `http/src/limits.rs`).

**Test.** `a_heavy_request_is_still_a_request_whose_writes_count`, which failed before.
