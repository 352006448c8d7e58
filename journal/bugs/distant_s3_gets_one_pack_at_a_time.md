# A distant S3 store got one pack at a time

**How it showed.** Each PUT of 60 MB took 12 s, however many ran. Six uploads took 73 s, against 13 s before there were lanes.

**Found by.** A test of [the fix for queued writes](queued_writes_collapse_own_disks.md), which had caused it.

**Cause.** A lane let in what it had seen pass in 15 s. That was under two packs, so a second never entered, and the lane never saw more.

**Fix.** After a call that met the target, or took at most a quarter longer than the last one that ran alone, the lane tries 2.5 times what has passed. It never tries more than would end in 45 s on one shared link, since a request has 60 s. Disks make no trials.

**Test.** `an_engine_that_limits_each_call_alone_soon_gets_many` and `trials_on_an_engine_that_calls_share_end_in_time` in `crates/runtime/src/lane.rs`.

**What remains.** That still took some rounds to open: one pack, two, then five. So a lane now [begins open](../cold-connections.md#the-lanes). Once a write has taken 30 s, packs that take over 22 s alone still go one at a time, since two on a shared link could both time out.

**Cost.** On a saturated link, a write can take 45 s in its turn, where it took about 15 s. The link carries as much.
