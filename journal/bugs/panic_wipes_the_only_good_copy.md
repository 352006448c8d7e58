# A panic made the guard hide the only good log

**How it showed.** One member was stopped, a second came back from an old disk, and the third had panicked on a malformed read.
The first two elected a leader without an acknowledged commit, and the third was emptied.

**Found by.** The review of 89b5310.

**Cause.** After any panic the guard reported that it had no log, so both others counted as ahead of it.

**Fix.** After a panic the guard reports its real log, and starts etcd again on the same disk. It considers a replacement only
when two starts in a row have failed, and then [on proof](healthy_member_is_wiped.md). It withholds its log only when two starts
in a row have died on etcd's own files before the member was found sound. Without that exception, one ruined database would keep a
group down after a loss of power. `models/guard.pml` has the rule.

**Test.** `a_member_that_has_panicked_still_counts_as_a_witness`.
`a_group_returns_from_a_blackout_that_ruined_the_database_with_the_longest_log` keeps the exception, and passed before the fix
too.

**Cost.** A bad disk is started once more before it is replaced. After a loss of power, a member that crashes at every start
without naming its files keeps the group waiting for an operator. No format changed.
