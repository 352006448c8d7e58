# A purge took an inline file that a deletion had just made a twin (partly open)

**How it showed.** A branch had the same bytes as a large file and as an inline one. During a purge's search a commit deleted the large file, and the inline one was read afterwards.
The purge got a 200 in place of a 409, and took it. A moment earlier it would rightly have taken both.

**Found by.** A tester of the fix for [twins on new branches](purge_misses_new_twin.md), which did not cause it and did not cover it.

**Cause.** Only new inline files and new branches made a purge search again. A commit that deleted or overwrote a large file did not.

**Fix.** A purge whose search has passed a branch only because that has the large file too is made on condition of records that such a commit rewrites (`hub/src/twins.rs`, `models/twins.pml`).
After the switch there is one, which every commit rewrites.

Before it, the legacy hub makes a commit before the gateway can record that, and at first a purge that ended between those two still took the file. So a forwarded commit is now noted before it is sent,
and rewrites [the records of its paths](commits_starve_a_twins_purge.md) both then and when it has landed. The purge waits for the notes that name its large file, and searches again (`migration/src/under_way.rs`).
If a commit's answer is lost or its gateway dies, the purge searches again once the note has expired.

**What remains.** A note expires after ten seconds, since its gateway may be dead. A commit that lands later still, between a purge's last search and its end, and is not recorded by then, counts as the later one.
That explains every answer but that of a reader in the same gap. Nothing can call back a request to the legacy hub, so only a purge that waited for ever would be safe.

**Test.** `a_purge_finds_a_twin_whose_large_file_goes_after_its_search`, `a_purge_finds_a_twin_whose_large_file_goes_in_a_commit_that_is_not_yet_acknowledged` and
`a_purge_waits_for_a_commit_that_is_on_its_way_to_a_twins_large_file`. `known-issues/lost/purge_misses_stalled_deletion.py` shows what remains, and is expected to fail.

**Cost.** After the switch, a commit writes one more record, in a transaction that it made anyway. Before it, each attempt at a commit makes one more transaction, or two if it is refused, and writes up to 256 more records, twice.
There is a new table, `commit-under-way`, in which the note of a commit without an answer stays until such a purge or the repository's deletion. A search before the switch reads 256 more keys.
The purge of bytes that a branch has in both forms gets a 503 if such commits leave it no gap in which to search for two minutes. It is free of that once both files have been deleted from the branch.
By `tessera-lab measure metadata-calls`, a whole-file push before the switch went from 37.9 calls to 38.9, and from 361 ms to 381. The limits in `lab/simulation/tests/costs.rs` rose by that one transaction.

**Closed.** [A purge now waits for the switch](../purge-after-the-switch.md), and that script has gone.
