# In a small group, the work that makes room could reach etcd's own quota

**Found by** a reading of the code. It has not been seen to happen.

**Cause.** etcd got a quarter more than the group's quota, but copying may borrow 64 MiB, and a collection 256. From 3.5.33 on, etcd then refuses every put, so a full group could not be freed.

**Fix.** From etcd 3.5 on, the guard gives it at least 512 MiB more (`etcd-guard/src/quota.rs`).

**Not chosen.** To refuse a quota under 1 GiB would stop small groups that work. On etcd 3.4 that work goes on under the alarm, which the tests of full groups rely on and show. [What the alarm's end could do](refused_write_returns_after_a_disarm.md) has its own fix.

**Test.** `a_small_group_of_a_later_etcd_has_room_for_the_work_that_frees_it`, of the flag alone. No later etcd has been run.
