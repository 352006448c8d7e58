# A pack that was listed but gone passed a restore

**How it showed.** A bucket listed a pack's object and answered every GET for it with a 404. The restore exited with 0, and named no file.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A restore took a listing for proof that an object exists, unless the deletion log named it. Ceph can list a deleted object for
ever, and the log lacks what version 0.1 or a full store deleted, and what is older than 90 days.

**Fix.** A restore asks for the first byte of each object that a record names. One that is not found is doubtful, so its files are
recovered or listed.

**Test.** `a_pack_that_is_listed_but_gone_does_not_pass_a_restore`.

**Cost.** One small GET for each pack in a restore or a takeover, which may be most of its time in a large store. It was not timed.
