# A full etcd group stopped copies, retirements and scheduled backups

**How it showed.** A group reached its quota, and a cell was destroyed. It was not taken for lost, and `cell retire` stayed at 0% with no cause. `status` did name the full group and the failing cell.

**Found by.** A test of the operator's tools.

**Cause.** That work did not use the overdraft, so it could write neither its leases nor the record that would name the problem.

**Fix.** The layout, the survey and the leases of rounds and backups have the overdraft, since they are few and small. A walk writes records for every pack, and could use up the 256 MiB that a collection needs.
So copying may borrow only the first 64 MiB, and only while the group is less than that over its quota (`metadata/src/etcd/quota.rs`). After that, or on a full disk, each share records once that the store is full, and `cell list` shows it.

**Test.** `a_full_group_makes_backups_and_replaces_and_retires_a_lost_cell` and `a_drain_leaves_the_last_of_a_full_group_to_collection_and_says_why_it_waits`.

**Cost.** While a group is full, each write of a copy first asks it for its size. A collection may find a quarter of its process's overdraft spent.
