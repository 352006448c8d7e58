# Damage reached all three etcd members through their restarts

**How it showed.** One bit flipped in the leader's copy of a root's key. Each follower in turn was restarted, and fell far behind before it served, while the guards of the other two stood still.
Both took the leader's database, and the file read 404.

**Found by.** It was what remained of [`two_still_guards_let_damage_spread`](two_still_guards_let_damage_spread.md).

**Cause.** A guard checked an arriving database only once its member served, so that a member could return even if both others had the same damage.

**Fix.** The check begins when etcd does (`guard/mod.rs`, `arrival.rs`). A member that refuses starts again, after its guard has made the sounder of the other two the leader.
If there is no sound one, it stays out and keeps its disk, which may be the last good copy. It takes a damaged database in two cases only:
it is a learner and both others are damaged, or the operator vouches after a refusal. `models/guard.pml` now asserts that the damage never reaches all three.

The reading had a limit of 25 seconds, after which the member restarted and took the file unchecked. A large database would now never pass, so the limit is gone.
The leader keeps its log meanwhile: a member that was held for 66 seconds and 24,000 writes needed no second database.

A thread that began after its guard last looked stops a moment late, unless the kernel can [hold its rename](still_guard_at_start_takes_damage.md). The model allows that once, and the [earlier fixes](late_guard_lets_damage_spread.md) stay for it.

**Test.** `a_member_that_is_starting_takes_no_damaged_database` and `the_last_good_copy_is_given_up_only_on_an_operators_word`.
`an_empty_member_is_filled_although_both_others_are_damaged` and `a_member_starts_although_etcd_sets_a_broken_file_aside` keep honest work going, and passed before the fix too.

**Cost.** A member that is filled, or starts far behind, reads the whole database once more before it serves. That was not timed on a full group.
With two bad disks, a group runs on two members, or waits, until the [operator vouches](../../docs/operate/runbooks.md#members-hold-different-records). Meanwhile the member tries again at growing intervals of up to five minutes,
and etcd keeps up to five of the refused files on its disk.
