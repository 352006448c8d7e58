# A purge took an inline file that a deletion had just made a twin (partly open)

**How it showed.** A branch had the same bytes as a large file and as an inline one. During a purge's search a commit deleted the large file, and the inline one was read afterwards.
The purge got a 200 in place of a 409, and took it. A moment earlier it would rightly have taken both.

**Found by.** A tester of the fix for [twins on new branches](purge_misses_new_twin.md), which did not cause it and did not cover it.

**Cause.** Only new inline files and new branches made a purge search again. A commit that deleted or overwrote a large file did not.

**Fix.** Every commit rewrites one record before it is acknowledged. A purge whose search has passed a branch only because that has the large file too is made on condition of that record
(`hub/src/twins.rs`, `models/twins.pml`). No other purge depends on it.

**What remains.** Before the switch, the legacy hub makes a commit before the gateway can rewrite that record. A purge that searched before the commit, and ends between those two, counts as the earlier one.
That explains every answer but that of a reader in the same gap. Nor is the record rewritten if the hub's answer is lost. As with [any commit on its way](resent_commit_misses_purge.md), the gateway cannot tell afterwards
which came first, and to bring the file back could undo a rightful purge. To have a purge wait for such commits has not been tried: that wait must end, so it would only narrow the gap.

**Test.** `a_purge_finds_a_twin_whose_large_file_goes_after_its_search`. `known-issues/lost/purge_misses_twin_by_deletion.py` shows what remains, and is expected to fail.

**Cost.** A commit writes one more record, in a transaction that it made anyway. The purge of bytes that a branch has in both forms gets a 503 if commits to its repository leave it no gap in which to search
for two minutes. It is free of that once both files have been deleted from the branch. Not measured.
