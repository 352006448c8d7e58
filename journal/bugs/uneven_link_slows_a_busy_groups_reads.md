# An uneven link made a gateway rest for a sound etcd group

**Found by** a test of [the rests for congested groups](../congested-groups.md), which had caused it.

**How it showed.** A gateway's link to a busy group added 0 to 150 ms each way. Its reads took up to 3 s, where 0.4 needs under one.

**Cause.** Slow reads count only while a member has been seen to lag, and two answers to one read were taken as proof of that. But such a link brings the read to the members at different times, and the log moves on in between.

**Fix.** A member lags only if it lacks a revision that this node had seen *before it sent* the read (`metadata/src/etcd/pairs.rs`). No delay on the way can make a sound member look so.

**Test.** `answers_that_only_come_at_different_times_show_no_lag`. With writers fast enough to show it, the script had 5 of 100 reads over 1.5 s before, and none after.

**Cost.** A lag that is shorter than the time between a node's reads no longer starts its rests.
