# A collection on a busy machine left dozens of objects behind

**How it showed.** With one cell read-only, three collections twice left 42 and 78 objects in the other, where 25 at most were expected.
Twelve runs on a busy machine did not show it. With each write of a checkpoint delayed by 1.5 s, four runs of four left between 36 and 47.

**Found by.** The review of 89b5310.

**Cause.** In those four runs the extra objects were all notices, and were gone five seconds later. An embedded store posts one before each
batch of deletions. Only the task that writes checkpoints removed the earlier ones, after its write and a pause. The logs of the first two
failures are gone, so that theirs was the same cause is an inference.

**Fix.** A collection removes the notices that are obsolete each time that it confirms the metadata.

**Test.** `a_collection_leaves_one_notice_although_no_checkpoint_can_be_written`.

**Cost.** On an embedded store with S3, each batch of deletions waits for one more round of requests. This was not timed.
