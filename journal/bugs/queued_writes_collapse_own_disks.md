# A backlog of writes stopped all uploads

**How it showed.** 150 files of 2 MB were sent at once to four disks that write 5 MB/s, which is 45 s of work. None succeeded after the first 11 s, and the disks wrote 14 times the bytes.

**Found by.** A test of the system's limits.

**Cause.** A node gave a write 10 s, however much was queued, and then sent it again under a new key. The server kept the abandoned write in its queue, and stored it.
On S3 the deadline also included the queue, and the entries of the logs waited behind every pack.

**Fix.** A deadline starts when a write gets its turn, a queue drops callers who have left, and only as many bytes have their turn as the engine can move soon. See [the design page](../nothing-stands-still.md#queues).
The same burst now ends after 48 s, and the disks write 903 MB for 900 MB of copies.

**Test.** `a_writes_deadline_starts_when_it_gets_its_turn` in `crates/volumes/tests/volumes/bucket.rs`, `a_write_in_the_queue_makes_headway_and_is_dropped_when_its_caller_leaves` in `crates/disk/tests/disk/load.rs`,
`an_entry_of_a_log_waits_behind_no_pack` in `crates/objects/tests/s3_endpoints.rs`, and the tests in `crates/runtime/src/lane.rs`.

**What remains.** A disk's queue goes by arrival, and knows no accounts. Another account's 500 kB, sent 30 s into the burst, took 18 s. The fix needs both the node and the disk server to be of this release.

**Cost.** A write that lasts asks its disk one question every 2 s. After a start, or after a slow spell, a disk or a cell takes one large pack at a time, and four times the bytes with each round.
