# A guard that stalled as it started etcd let a damaged database in (partly open)

**How it showed.** The leader's database was damaged, and its followers were restarted in turn, far behind. The other two guards were paused, and so was the member's own, as soon as it had started etcd.
Both followers took the damage, and a file read 404.

**Found by.** A tester of the fixes.

**Cause.** [The guard checks each database that arrives](two_still_guards_let_damage_spread.md), but it listed the folder and set its tripwire only once etcd ran. What had arrived by then counted as known.

**Fix.** The guard lists the folder before it starts etcd. The new process sets a tripwire for its own first thread before it becomes etcd (`guard/daemon.rs`, `tripwire.rs`). So etcd stops at every arrival, and waits for its guard.

**What remains.** Only a running guard can cover the threads that etcd starts later. They stop once a covered one has had its turn, and by then etcd may have noted the new database in its log. It then takes it at its next start, although its guard refused it.
`models/guard.pml` allows that once. With three times as much work as cores, the script's file read 200 in 11 runs of 14, and 500 in the others. In the one of those that was examined, one follower had taken the damage, and the other
had kept the good copy and stayed out. No run read 404, but one would if both were stopped late.

Three more ways were weighed, and not built. SIGKILL reaches all threads at once, but would end every member that is sent a sound database too. Deleting a refused file would leave a member that was stopped late unable to start,
even on an operator's word. A seccomp filter could hold each rename until the guard answers, but would replace the whole tripwire.

**Test.** `a_database_waits_for_a_guard_that_has_stood_still_since_it_started_etcd`. What remains is shown, now and then on a busy machine, by `lab/scenarios/known-issues/lost/still_guard_at_start_takes_damage.py`.

**Cost.** A member that is sent a database while it shuts down stands still, and is killed after 20 seconds.
