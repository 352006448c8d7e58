# A refused takeover had replaced the logs

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** With three of the logs' five disks away, `take-over --lost-cell 0` was refused for lost files, and said that nothing had changed. A later restore revived a revoked token.

**Cause.** The logs' disks were replaced while they were being found, before the rehearsal.

**Fix.** The rehearsal reads whichever of them answer, and writes to memory. They are replaced only once it has passed. The exception is a replacement that an earlier attempt began, since closed disks cannot be read.

**Test.** `a_refused_takeover_leaves_the_logs_where_they_were_on_the_cluster`.
