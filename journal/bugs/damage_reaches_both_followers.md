# A damaged leader overwrote both followers

**How it showed.** One bit flipped in the leader's copy of a root's key. Each follower in turn was paused for more writes than etcd keeps in
its log, and was sent the leader's database. The file read 404, and a collection deleted its chunks.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** etcd sends its database unchecked, and the guard took no part unless the member [restarted](slow_restart_spreads_damage.md).
A record whose key is damaged looks absent, and the members agreed on that.

**Fix.** The guard now watches its member while it runs (`guard/vigil.rs`). Whenever it leads and another member is 1000 entries behind, the guard
reads the checksums of its own database. If any fail, it gives the lead to a sounder member, then and after any later election. Once the other two
are sound, the member is replaced [on the usual proof](healthy_member_is_wiped.md).

That can come too late for the first follower, if a large database takes longer to read than the pause lasts. Two members are damaged then. The guard
makes the sound one lead, and stops its own member if the sound one falls behind, so the group waits and the last good copy is not overwritten.
It replaces neither, since an operator who emptied the other at that moment would leave one voter. A stop and a replacement are
steps that `models/guard.pml` already allows at any time.

The guard cannot hold back a database that etcd has decided to send. So damage [could still reach all three](late_guard_lets_damage_spread.md) if both followers were left behind before
the guard had read the three databases, or if it was restarted between the two. The chunks are safe even then. After its mark, a collection
reads the members' databases whole, and stops unless two of each group pass every checksum.

**Test.** `a_damaged_leader_gives_way_while_a_follower_is_paused_and_is_then_replaced`,
`two_damaged_members_do_not_leave_the_only_good_copy_behind`, and `a_key_that_is_damaged_in_every_copy_stops_collection`.

**Cost.** Each guard asks all three members for their status four times a second. While a member is away, the leader's database is read again and again,
for at most a tenth of the time. Each collection reads every member's database once. None of that was measured. A group with two damaged members
stops while its sound one is away.
