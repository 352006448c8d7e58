# A longer way to etcd held an idle store's requests

**How it showed.** Two members of a group were near a gateway, and the third 100 ms away. After a near one died, three reads in four took 22 s. A slower link of the gateway's did the same. No release had this.

**Found by.** A test of [the rests for a congested group](../congested-groups.md), under faults.

**Cause.** A node compared each read with the quickest that it had ever seen, so a longer way looked like a queue in etcd. Resting could not shorten it, and so the node held new requests for good.

**Fix.** Slow reads count only for five seconds after a member has shown an older revision than another had shown before it. A way is also known for each member, and is slowly learned anew. The same reads now take 0.1 s.

**Test.** `slow_reads_bring_no_pause_while_the_members_keep_up` and `a_way_that_has_grown_longer_is_learned`, in `crates/metadata/src/etcd/congestion.rs`.

An uneven link to a busy group then did the same, so [nothing holds new requests any more](../congested-groups.md#why-the-door-was-removed). `however_long_congestion_lasts_a_request_waits_only_for_the_rest` tests that.

**What remains.** If followers lag for their disks while a node's way to its only group grows longer, that node still rests. It learns the way at 2 ms a second.
