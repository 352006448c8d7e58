# A copy that reads found missing still counted

**How it showed.** Packs were deleted from a running disk. Downloads met each gap and turned to another disk, but nothing was replaced, and `disks list` showed none short until the scrub.

**Found by.** A test of the fixes to own disks, with real processes.

**Cause.** A read reported only damage. One holder's denial was dropped once another had sent the object.

**Fix.** The read raises a doubt of that copy's listing. The leading worker compares it in its next round, and so also fills the gaps that no read has met.
A node merges the doubts of one copy, stores them at most every 5 s for each disk, and keeps them while etcd is down or the format level is below six.

**What was considered.** To have the disk mend the object at once. But it may be half deleted, and only a worker knows whether it is needed.

**Test.** `a_copy_that_lacks_what_another_holder_sends_is_left_in_doubt` in `crates/volumes/tests/volumes/bucket.rs`.

**What remains.** A gap that no read meets waits for the scrub, or for its disk's next start. So does one whose node stops before it has stored the doubt.

**Cost.** A read that races a write or a deletion can make a sound volume show as short for a round.
