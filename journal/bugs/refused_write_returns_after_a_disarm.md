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

**Fix.** None in the product. The guards have every member sync within about three seconds, which ends the danger once a key has changed. The manual now says to restart no member until then, and lists the crash as a known issue.
The test has each member sync before it kills any.

**Left.** Two members that crash in those seconds agree with each other, and may judge later commits' conditions differently from the first time. The guard keeps etcd's alarm rare, by marking a group as full a fifth below etcd's own quota.
A full fix would make every batch conditional on that mark, and keep the mark until the alarm has gone. A refused batch would then do nothing when it is replayed. We did not try later releases of etcd.
