# A guard rested before it had read a new database, and so stopped a sound group

**How it showed.** One member of a group with a tiny database was defragmented, and the leader was then killed. Eight seconds later the first member stopped too, and stayed so while the leader was away.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A member [stops if another falls behind](late_guard_lets_damage_spread.md) before its new database has passed its checksums. The reading begins with a write, which the
election made time out. The guard then rested for ten times as long, as it does after a reading.

**Fix.** While a new database has not been read, the guard tries again at once.

**Test.** `a_guard_does_not_rest_until_it_has_read_a_new_database`.

**Cost.** None. A group still stops if a thousand writes pass before a reading does.
