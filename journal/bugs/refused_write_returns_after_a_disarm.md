# A write that etcd had refused came back after its alarm was cleared

**Found by** `health_reports_a_group_at_its_quota_until_the_quota_is_raised`, which failed by chance in CI.

**How it showed.** The test raises the quota, clears the alarm, pushes a file, and at once kills two members. After their restart the members held different records at one revision. The one that had kept running was called damaged.

**Cause.** It is etcd 3.4's own. Its database notes how far it has applied the log only when a key changes, but it stores an alarm's end at once. So a sync between that end and the next change leaves a database
with no alarm, whose position is before the writes that the alarm refused. A member that restarts from it applies them. Such writes reach the log once the quota has been raised, since no member then turns them away beforehand.

These steps show it on one bare etcd 3.4.23, with `--backend-batch-interval=10m`:

1. Raise the `NOSPACE` alarm, and delete a key.
2. Put `refused`, which fails. Clear the alarm.
3. Make it sync, with `etcdctl snapshot save`. Put `after`.
4. Kill it, and start it. It has `refused`, and `after` is one revision later than it was.

With another sync before the kill, it is sound. It is also sound without the deletion, since it then replays the alarm too. Our first try lacked that step, and showed nothing.
That the failed run took this course is inferred from the times in its node's log. The members' logs were not kept.

**Fix.** A node that etcd refuses puts a mark, in a nested put, which the alarm overlooks. That is a change of a key, so no earlier entry is replayed. Every write that the alarm would refuse requires the mark's absence, so a later one does nothing when it is replayed.
A write that the mark turns away, and not etcd, shows that the alarm has ended. Its node deletes the mark, and takes the outcome for unknown, since that is one member's word. The code is `metadata/src/etcd/alarm.rs`, and the model `alarm.pml`.

**What did not do.**

- At first the manual only said to restart no member for ten seconds, and the test had each member sync before it killed any. The test is now as it was.
- A change of a key after each refusal, with no condition, leaves the last refusals before the alarm's end. Under load there are always some.
- With nested puts only, etcd 3.4 would refuse nothing, but its own quota would no longer stand behind the guard's.

**Tests.** `a_write_that_an_alarm_refused_does_not_return_after_a_crash`, and `health_reports_a_group_at_its_quota_until_the_quota_is_raised`.
The script of this name used `etcdctl` on a bare member, so no change of ours could make it hold. The first test replaces it: it takes the same steps, with the writes made by our engine.
With a node process making them, the member went from revision 18 to 20 by its restart under `673b733c`, and stayed at 19 with the fix.

**Cost.** Each refusal takes one more entry of the log, and the first batches after an alarm are sent twice.

**Left.** The danger remains if the alarm ends between its very first refusal and the mark, which is one round trip, or if that node dies then and nothing else is written until the alarm's end.
It also remains for the writes of a node of 0.4, and for an operator's own `etcdctl put`. We did not try later releases of etcd.
