# A node that served nobody counted as live

**How it showed.** A second gateway lacked `--legacy`, and refused every client. `/health/removable` approved stopping the only other one,
and `tessera status` showed no problem.

**Found by.** The review of 89b5310.

**Cause.** A heartbeat said only whether its node was draining.

**Fix.** It carries the node's objection, which is the reason that `/health/ready` gives (`admin/src/heartbeat.rs`). Such a node is listed as
`unready`, and stands in for no other. A node whose state changes sends a heartbeat at once, so one that has begun to drain no longer counts for
five seconds more. `/health/cluster` still passes, or it would forbid the restart that mends the node.

**Test.** `a_node_that_is_not_ready_says_so_and_stands_in_for_no_other` in `lab/scenarios/tests/migration/attachment.rs`.

**Cost.** A field at the end of the heartbeat. A node of an earlier release neither writes nor reads it, so it always counts as live. An earlier
release's `tessera status` [failed at first](older_status_fails_on_unready_node.md) while any node was unready. Not measured.
