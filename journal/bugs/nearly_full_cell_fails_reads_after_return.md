# A nearly full cell could fail reads after a purged inline file had come back

**How it showed.** Before the switch, a commit carried a purged inline file of 10 kB. The bucket had room for the log's entry, but not for the pack. The legacy hub made the commit, its client got a 503,
and the listing and that file answered 507 until there was room. Nothing was lost.

**Found by.** A tester of the fixes.

**Cause.** [The entry was written before the commit was sent](full_cell_fails_reads_after_return.md), but the pack only afterwards, and each reader then tried to write it.

**Fix.** The pack is stored and pinned before the commit is sent too (`store/src/inline_roots.rs`), so that gets a 507 and nothing lands. Whoever brings the file back makes the same pack, and finds it there.

**Test.** `no_commit_takes_a_purged_file_to_the_legacy_hub_until_its_pack_is_stored`.

**Cost.** Such a file is chunked and pinned twice. If the legacy hub refuses its commit, its bytes lie in a cell until they are collected, as after the switch. If the gateway dies, and nobody reads the file
until its pin has expired and its pack has been collected, the first reader needs room for it again. Time was not measured.
