# When a read of the orders was slow, every caller made its own

**Found by.** The main job at 125 Gb/s on [500 machines](../machines-on-disks.md#500-machines). At 54 Gb/s on 256 it did not show.

**How it showed.** Three quarters of private pulls and nine tenths of pushes failed, and migration nearly stopped. Anonymous pulls mostly went on. No answer was wrong.
Nodes read migration's orders 29,000 times in 20 s, seven times as often as on 256 machines, and two members of the etcd group that holds them had no processor time left.

**Cause.** A request with a legacy token needs the orders, which a node keeps for 0.25 to 2 s from the start of their read. Callers that came during a read waited for it.
If it took longer than that time, its answer was too old when it came, and each of them then read for itself. So a slow group got many more reads, and stayed slow.

**Fix.** An answer is judged by its age when the caller asked, and callers for whom it is too old share the next read. A node has one such read under way, unless one has just failed.

On the same machines the reads fell to 5,300, and failed pulls from 4,096 to 800, in one run each. **That group still had no time to spare,** so this removed what made the overload worse, and not the overload.

**Tests.** `slow_reads_are_shared_and_nobody_waits_for_more_than_two` and `callers_do_not_fail_one_after_another`.
