# Rot on MinIO is taken for an outage for ever

**Found by.** A test of collection and cells, on real processes.

**How it showed.** One bit flipped on MinIO's disk. With two copies, the bad one was never replaced, and the loss of the other cell lost the file.

**Cause.** MinIO answers for a rotten object with 503 `SlowDownRead`, or breaks the answer off if the rot lies past its first MiB. Only a 500 could be about one object.

**Fix.** Both are now signs of damage (`objects/src/signs.rs`). An object is called unreadable only if its read has failed for 15 s, other objects can be read, MinIO still answers a HEAD for it, the read fails for another 15 s, and the others and the HEAD then answer again. MinIO refuses the HEAD when too many of the object's disks are away. After a broken answer, the second read is of the one byte at which it broke, so a bad link does not count. `SlowDown` and timeouts never do. As before, an unreadable object's chunks leave its record only by the operator's order.
A mend no longer repeats that half minute three times, and a retirement can ask the same of single chunks, so it saves the rest of such a pack.

**Test.** `an_object_that_has_rotted_on_minio_is_unreadable_wherever_the_rot_lies`, on a real MinIO, and `only_failures_that_may_be_of_one_object_are_signs`.

**What remains.** A collection cannot compact such a pack until it is healed. Rot in MinIO's own record of an object was not tried. Rot in an entry of the logs still looks like an outage, to a restore too, but a check writes such a copy again if another is sound (`a_check_replaces_a_copy_of_an_entry_that_its_cell_cannot_read`).

**Cost.** Each judgement takes half a minute.
