# Listing the large files was quadratic

**How it showed.** Each page of `lfs-files` visited the tree of every tag, so the cost grew with the files times the tags.

**Found by.** A stress test of the real programs.

**Cause.** A listing recorded every branch and tag that had each object.

**Fix.** It records [only where the refs stand](../exact-removals.md#a-cleanup). In one run of a development build, 2,000 files and 200 tags took 0.17 s of processor time, and five times as many of both took 1.0 s.

**What remains.** In a bucket, each page and each purge still reads every key. To end that needs an index from files to keys, which would add a write to every PUT.
