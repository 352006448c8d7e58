# A rolling restart wiped the two healthy etcd members

**How it showed.** One bit flipped in the leader's database. The operator restarted the members one at a time, and each healthy
one was emptied and filled from the leader. The file then read 404, and a collection deleted it.

**Found by.** The review of 89b5310.

**Cause.** etcd's own check at a start ends a member whose hash differs from that of any one peer. The guard took that exit for
proof of a bad disk.

**Fix.** That check is off. The guard sets a member's data aside only after the other two have committed a write without it, have
the same hash, and hold no record that fails its checksum. The data stays in `etcd.replaced` until the new member has caught up
and has the same hash as another. `models/guard.pml` has the rule.

**Test.** `a_rolling_restart_beside_a_damaged_leader_replaces_only_that_leader`, and
`a_voters_data_outlasts_every_attempt_to_join` for the old folder.

**Cost.** A replacement first hashes both other databases and reads one of them whole, and needs room for two copies. That was not
timed on a full group. If the other two hold a damaged record, the guard replaces nothing, and an operator must.
