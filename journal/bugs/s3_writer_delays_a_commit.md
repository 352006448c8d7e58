# An S3 writer delays a commit to its bucket (open)

**How it showed.** A commit was thought to starve while an S3 client kept overwriting one of its keys.

**Found by.** A fault run's list of doubts.

**Cause.** A commit depends on the versions of its keys, and takes no turn with S3's writers. Each overwrite between its read and its transaction sends it round again, for up to two minutes. It then gets a 503, and that step has changed nothing.

**Fix.** None. It loses nothing and answers nothing wrongly, and we could not make it starve. On one embedded node of a debug build, one or four clients overwrote a key without a pause. All 12 commits of 1 or 40 keys landed, the slowest in 0.79 s and after 135 overwrites.
A slow etcd would widen the window, and was not tried. A turn within the node would help only if both came through one gateway.

**Test.** None.

**Cost.** None.
