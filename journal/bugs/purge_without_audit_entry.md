# A purge that raced a rename left no audit entry

**How it showed.** A repository was renamed on the legacy hub during a purge. The purge took the file, ended with a 404, and was struck from the audit
log.

**Found by.** The review of 89b5310.

**Cause.** The log drops the entry of a user's request that ends with a 4xx, on the assumption that it changed nothing.

**Fix.** A purge has two halves. The first may refuse it, changes nothing and gets no entry. The entry of the second is kept however it ends.

**Test.** `a_purge_that_a_rename_overtakes_stays_in_the_audit_log`.

**Cost.** A purge that is refused in its second half may be listed although it took nothing.
