# A burst of uploads got one copy

**How it showed.** With `cell copies 2` and 3 MB/s to the second cell, 32 uploads of 2 MB at once were all acknowledged with one copy. Losing the fast cell lost them all.

**Found by.** A test of [the fix for one upload](upload_is_acknowledged_with_one_copy.md), with real processes.

**Cause.** A second copy had 8 s and a second for each 2 MiB of its own. That included its wait in the queue, and the time that the link spent on other packs.

**Fix.** The time runs from the last write that the cell took. It is 8 s and a second for each MiB that the node has queued or under way there, up to a minute.
A copy on its last try is also no longer given up because a third cell looks better.

**Test.** `every_file_of_a_burst_has_both_copies_while_the_slower_cell_gets_further` in `crates/store/tests/store/second_copies.rs`. The last try has no test.

**What remains.** A link of under about 1 MiB/s can still look like a cell that takes no writes.

**Cost.** Uploads go at the pace of the slower cell. If the only other cell answers reads while its writes hang, a pack waits up to 60 s, where it waited up to 40 s.
