# Damage reached all three etcd members if the leader's guard was late

**How it showed.** One bit flipped in the leader's copy of a root's key. Its guard was held still, as a large database would hold it, while each
follower in turn was paused for more writes than etcd keeps. Both were sent the leader's database, and the file read 404. Collection refused to run.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** One guard [raced etcd](damage_reaches_both_followers.md), which sends its database unchecked and asks nobody. A guard that restarted also forgot
what it had read.

**Fix.** A member that was sent a database counts it as damaged until it has passed its checksums (`guard/vigil.rs`). If another member falls behind meanwhile,
it stops, and the leader alone can write nothing. So the last good copy is not left behind, however long the reading takes.
The guard knows of such a database by a hard link, `etcd/member/own.db`, to the one that it had. That outlasts a restart, and keeps the earlier database on the disk until the new one has passed.
Besides, the follower that keeps up reads the leader's database too, and takes the lead if that is damaged. A stop is a step that `models/guard.pml` allows at any time.

The guard must still see the lag, and stop its member, within the 4000 writes by which etcd's log is longer than its limit. If it does not, and no guard has finished reading,
the damage could reach all three, until [members checked what they are sent](two_still_guards_let_damage_spread.md). The sound record is then still in `own.db`, but nothing puts it back by itself: a key that was hidden may since have been deleted on purpose.

**Test.** `a_damaged_leader_loses_the_lead_although_its_own_guard_stands_still`, and `the_last_good_copy_is_not_left_behind_however_long_the_guards_take_to_read`.

**Cost.** While a member that was sent a database, or was defragmented, reads it, the group stops if a second member is away for 1000 writes. If that one never returns, the operator must vouch.
The earlier database takes its space until then, and the disk must allow hard links. While a member is away, databases are read three times as often. None of that was measured.
