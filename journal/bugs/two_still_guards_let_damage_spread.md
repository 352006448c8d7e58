# Damage reached all three etcd members if two guards stood still

**How it showed.** As in [`late_guard_lets_damage_spread`](late_guard_lets_damage_spread.md), but while each follower was paused, the guards of both other members were held still.
Both followers were sent the leader's database, and the file read 404. Collection refused to run.

**Found by.** An attack on the fix of `late_guard_lets_damage_spread`.

**Cause.** etcd sends and takes a database unchecked, and goes on when its guard does not. Every earlier fix was a race with it.

**Fix.** etcd renames a database once it has received all of it, and before it uses it. The guard asks the kernel to stop etcd at any rename in that folder (`guard/arrival.rs`, `tripwire.rs`).
It then reads the file itself (`guard/bolt.rs`), and lets etcd go on only if every record passes its checksum. So a guard that stands still holds its member up, and harms nothing.

A first version had the signal sent to the process. On a busy machine its main thread woke too late in 2 of about 30 runs, and the others had taken the database by then. Now every thread is sent it.

A member that was sent damage is ended where it stands, and [starts as one that is far behind](slow_restart_spreads_damage.md): its guard first makes the sounder of the other two the leader.
A pause and a crash are steps that `models/guard.pml` allows at any time.

At first this [left out a member that was starting](starting_member_takes_damage.md). A thread that began after the guard last looked stops only when an older one has run, unless the kernel can [hold its rename](still_guard_at_start_takes_damage.md).
The earlier fixes stay for that case, and for a kernel without `F_NOTIFY`, of which the guard warns.

**Test.** `a_member_takes_no_damaged_database_although_every_guard_stands_still`. `a_member_takes_a_sound_database_without_a_restart` keeps honest work going, and passed before the fix too.

**Cost.** A member answers nothing while its guard reads a database that has arrived, and for a moment after a defragmentation. If the file is damaged, the member is
sent another, and needs both others to start. If one of them is gone for good, the operator must vouch. The guard lists two folders twenty times a second, and holds a file open for each of etcd's threads. None of that was timed on a full group.
