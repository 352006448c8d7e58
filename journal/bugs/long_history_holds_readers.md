# A rename held downloads for a time that grew with the history

**Found by.** A test of the limits. With 10,000 commits on etcd, downloads waited for 7 s.

**Cause.** Everybody who met a rename's fence waited, and behind the fence the rename compares the whole history with its copy.

**Fix.** A download does not wait. It reads the fenced incarnation, and then sees that the heir is still pending. Nothing can have been written under either name, so its answer is current.
If the heir is named, abandoned or stale, it settles the rename as before. `rename.pml` has that read.

**Rejected.** To skip the comparison if no ref has moved would lose what is written without a ref, such as the twins that a clone makes, and would not help a busy repository.

**Test.** `a_download_does_not_wait_for_a_renames_fence`.

**Cost.** Behind a fence, a download makes two more reads.

**What is left.** Writes, listings and a Xet client's request for its pass still wait for that comparison (`rename_reads_its_history_behind_the_fence`).
