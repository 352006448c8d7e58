# `check` never names rot on MinIO

**Found by.** A test of collection and cells, on real processes.

**How it showed.** `check --read-data` ended with "try again" every time, and named no file.

**Cause.** That of [rotten_copy_on_minio_is_never_replaced](rotten_copy_on_minio_is_never_replaced.md).

**Fix.** The same.

**Test.** `an_object_that_has_rotted_on_minio_is_unreadable_wherever_the_rot_lies`.
