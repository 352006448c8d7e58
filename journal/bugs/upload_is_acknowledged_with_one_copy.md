# With two copies, one lost cell took an acknowledged file

**How it showed.** With `cell copies 2`, a file was committed, one cell of three was destroyed a moment later, and the file was gone.

**Found by.** A check of the manual against the promises.

**Cause.** An upload waited for one cell, and the node made the second copy afterwards. Only imports waited for that, for 8 s at most.

**Fix.** An upload writes both copies from memory, and publishes them in one transaction, as a compaction does in `models/copies.pml`. So an upload that reuses the pack cannot be acknowledged sooner either. The imports' wait is gone.
A pack is published with one copy only if no second cell takes it. The last cell that could is given up after 2.5 s if it answers nothing, and otherwise [once it has stopped taking writes](burst_of_uploads_gets_one_copy.md). It used to be given up whenever it was slower than the cell that had the first copy.

**What was considered.** To wait before the root for the node's backlog, as imports did. That reads each pack again, and misses packs that another node has just published.

**Test.** `crates/store/tests/store/second_copies.rs`.

**What remains.** An upload may reuse an older pack that still lacks its second copy. `tessera status` counts those.

**Cost.** With two copies a pack is written twice in a row, so it holds its memory about twice as long, and a small upload takes one more write and read-back. One read of each pack is spared. While the only other cell hangs, each pack waits for it as above. Not timed.
