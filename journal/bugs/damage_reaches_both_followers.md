# A damaged leader can overwrite both followers (open in part)

**How it showed.** One bit flipped in the leader's copy of a root's key. Each follower in turn was paused for more writes than etcd keeps in
its log, and was sent the leader's database. The file read 404, and a collection deleted its chunks.

**Cause.** etcd sends its database unchecked, and the guard takes no part unless the member [restarts](slow_restart_spreads_damage.md).
A record whose key is damaged looks absent, and the members agreed on that.

**Fix.** The chunks are now safe. After its mark, a collection reads the members' databases whole, and stops unless two of each group pass
every checksum. That also covers a key that is damaged in two copies while the third member is down. The record itself is still lost, and
the file reads 404 until a backup is restored. A guard could replace a member that has just been sent damage, but that would leave the group with two
voters at the moment when the runbook has the operator empty the leader. It was not built.

**Test.** `a_key_that_is_damaged_in_every_copy_stops_collection`. `lab/scenarios/known-issues/lost/damage_reaches_both_followers.py` shows
what is left, and is expected to fail.

**Cost.** Each collection reads every etcd member's database once. That was not measured. A record that is damaged in all three copies
stops collection until a restore, as it does on the embedded store.
