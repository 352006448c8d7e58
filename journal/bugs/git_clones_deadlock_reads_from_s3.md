# A few clones deadlocked a gateway's reads from S3

**How it showed.** Sixteen anonymous clones of cold repositories hung, and so did every other download from that cell, while the bucket stood idle.

**Found by.** A test of git under load.

**Cause.** As in [the joining of parts](joining_parts_deadlocks_and_hangs_downloads.md), but the futures that stood still held the cell's 128 slots for reads.

**Fix.** Each call to S3 takes its slot, and makes its request, in a task of its own. That task ends when its caller is dropped.

**Test.** `reads_that_nobody_polls_give_their_turns_back` in `crates/objects/tests/s3_endpoints.rs`.

**Cost.** One task for each call. Not timed.
