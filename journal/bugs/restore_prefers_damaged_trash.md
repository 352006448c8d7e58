# A restore gave up a file whose chunks a compacted pack had

**How it showed.** A pack was compacted after the backup, and its old object was cut short in the trash. The restore said that a kept file needed chunks that were in no cell.

**Found by.** A test of the operator's tools.

**Cause.** The restored record named the old object, and promised the swept chunks too. A repair leaves a record alone while an object that cannot be read whole may hold such chunks.

**Fix.** If that leaves a file unreadable, the restore rewrites the pack from all its objects, as [a retirement does](../../models/give_up.pml). It does so only if they have what the file needs and every chunk that it has read before. The old object waits in the trash.

**Test.** `a_restore_takes_chunks_from_a_compacted_pack_if_its_trashed_object_is_damaged`.

**Cost.** A restore reads a damaged pack that has other objects a few more times.
