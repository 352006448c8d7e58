# A guard that stalls as it starts etcd lets a damaged database in (open)

**How it showed.** The leader's database was damaged, and its followers were restarted in turn, far behind. The other two guards were paused, and so was the member's own, as soon as it had started etcd.
Both followers took the damage, and a file read 404.

**Found by.** A tester of the fixes.

**Cause.** [The guard checks each database that arrives](two_still_guards_let_damage_spread.md), but it lists the folder and sets its tripwire only once etcd runs. What has arrived by then counts as known.

**Fix.** None has been tried. etcd would have to wait between its fork and its start until the tripwire is set. Even then a thread that began while its guard stood still would be stopped a moment late.

**Test.** `lab/scenarios/known-issues/lost/still_guard_at_start_takes_damage.py`, which is expected to fail.

**Cost.** None.
