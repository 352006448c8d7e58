# A write waited behind every read of its disk

**How it showed.** On 256 machines, 13 pushes were given up after 10 s while a popular repository swamped a few disks. They were not traced. As many were given up after this fix, [for other causes](../writes-on-busy-disks.md#on-crowded-hosts-the-long-pushes-fail).

**Found by.** A reading of a push's path through the disk server, and then a test.

**Cause.** Each kind of call has its own turns at a disk. But a gateway lacks the second key, so the server first asked for the object's stamp, to see that the write replaced nothing.
That call took one of the reads' turns, and an absence then cost a read of the label. The checks of reused chunks had a like fault: a disk that was behind could not decline them.

**Fix.** The holder looks for the object within the write, whose own check of the label covers that absence. A disk that is behind declines an inspection as it does a read.

**Tests.** `a_write_does_not_wait_in_the_line_of_reads` and `reused_chunks_are_checked_by_a_holder_that_is_not_behind`.
