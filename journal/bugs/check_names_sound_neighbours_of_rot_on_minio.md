# `check` named sound files beside rot on MinIO

**Found by.** A test of an earlier fix, on a real MinIO.

**How it showed.** One bit rotted in a chunk that only a purged file had. `check` exited with 6, and named a whole file in that pack.

**Cause.** Chunks were asked for singly only on own disks. MinIO, too, fails only the MiB that has the rot.

**Fix.** They are asked for singly in any cell.

**Test.** `only_the_rotten_chunk_is_unreadable_in_a_pack_that_s3_cannot_send_whole`.

**Cost.** On S3 the judgement of such a pack takes another half minute for every 128 unreadable chunks, and a request for each chunk. A check of an object that always gets a 500 takes two and a half minutes.
