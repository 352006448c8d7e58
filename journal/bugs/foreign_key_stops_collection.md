# Another program's key in etcd stopped collection

**How it showed.** After `etcdctl put ping pong`, every member seemed to fail its checksums. Collection refused to run, and the runbook for that
is to restore a backup.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Any key that began with `p`, as records' keys do, was taken for a record.

**Fix.** A key is passed over if it is plain text and its value lacks the mark that follows a record's version. A record's key holds its partition's number,
which is not text in a store of up to 8192 partitions. So damage to one of the two never hides a record from the check.

**Test.** `a_key_that_another_program_has_put_does_not_stop_collection`.

**Cost.** In a store of more partitions than that, damage to the mark of a record whose key is all text is found only when the record is read.
