# A purge takes an inline file that a deletion has just made a twin (open)

**How it shows.** A branch has the same bytes as a large file and as an inline one. During a purge's search a commit deletes the large file, and the inline one is read afterwards.
The purge gets a 200 in place of a 409, and takes it. A moment earlier it would rightly have taken both. This was seen before the switch.

**Found by.** A tester of the fix for [twins on new branches](purge_misses_new_twin.md), which did not cause it and does not cover it.

**Cause.** Only new inline files and new branches make a purge search again. A commit that deletes or overwrites a large file does not.

**Fix.** None has been tried. If the search (`find_only_inline`) passes a branch only because it also has the large file, the purge could be made on condition of that branch's head.

**Test.** `known-issues/lost/purge_misses_twin_by_deletion.py`, which is expected to fail.
