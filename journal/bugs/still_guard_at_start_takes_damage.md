# A guard that stalled as it started etcd let a damaged database in

**How it showed.** The leader's database was damaged, and its followers were restarted in turn, far behind. The other two guards were paused, and so was the member's own, as soon as it had started etcd.
Both followers took the damage, and a file read 404.

**Found by.** A tester of the fixes.

**Cause.** [The guard checks each database that arrives](two_still_guards_let_damage_spread.md), but it listed the folder and set its tripwire only once etcd ran. What had arrived by then counted as known.

**Fix.** The guard lists the folder before it starts etcd. The new process sets a tripwire for its own first thread before it becomes etcd (`guard/daemon.rs`, `tripwire.rs`). So etcd stops at every arrival, and waits for its guard.

That was not enough on a busy machine. Only a running guard covered the threads that etcd starts later. They stopped once a covered one had had its turn, and by then etcd might have noted the new database in its log.
It then took it at its next start, although its guard had refused it. With etcd and three busy loops on one core, it stopped too late in 5 runs of 9.

So a seccomp filter, which every thread inherits, now holds each of etcd's renames (`guard/renames.rs`). The guard sets a tripwire for the thread that makes it, and only then lets it go on.
If the guard stands still, the database is never renamed, and so never used. On the same core it was held in time in all 21 runs in which it was sent one. Seven more broke off before that, on an overloaded machine.
The script that first showed the bug read 200 in both runs that reached their end, of five.

Two other ways were weighed, and not built. SIGKILL reaches all threads at once, but would end every member that is sent a sound database too. Deleting a refused file would leave a member that was stopped late unable to start.

**What remains.** The filter needs Linux 5.7, and a sandbox that allows it. Elsewhere the guard warns, and has only the earlier tripwires. So `models/guard.pml` still lets a member be stopped late once.
Nothing more was tried for such kernels.

**Test.** `a_database_waits_for_a_guard_that_has_stood_still_since_it_started_etcd` and `a_thread_that_nobody_has_seen_stops_at_its_own_rename`.
`known-issues/lost/still_guard_at_start_takes_damage.py` is expected to fail. It runs the guards under a filter that refuses `seccomp`, and gives etcd's first thread few turns, by `ptrace`.
To be short, it ends once one follower has taken the damage. It is a race, and does not always show.

**Cost.** A member that is sent a database while it shuts down stands still, and is killed after 20 seconds. The filter cannot see paths, so it also holds the rename with which etcd begins a new file of its log, every 64 MB.
A thread of the guard's own answers at once, but if the whole guard is frozen, its member stands still there until it wakes. With one follower held so, the other two went on taking writes.
A frozen guard could already hold its member up, by not reading its messages.
etcd can no longer gain privileges from its program's file, which the systemd unit already forbade. The filter's cost for each system call was not measured.

**Closed.** A guard that is refused its filter [no longer starts](../format-level.md#the-guards-filter), and the earlier tripwires and the script are gone. The test is `a_guard_that_is_refused_its_filter_does_not_start`.
