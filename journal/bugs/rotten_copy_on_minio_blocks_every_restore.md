# One rotten copy on MinIO blocks every restore

**Found by.** A test of collection and cells, on real processes.

**How it showed.** Every file was whole, and each restore ended with "try again".

**Cause.** That of [rotten_copy_on_minio_is_never_replaced](rotten_copy_on_minio_is_never_replaced.md).

**Fix.** The same. A restore also remembers which objects it has found unreadable, since each finding takes most of a minute.

**Test.** `an_object_that_has_rotted_on_minio_is_unreadable_wherever_the_rot_lies`.
