# The check before backing out printed an old count

**How it showed.** With over 10,000 repositories, `tessera status --recount` said that none had switched, ten seconds after a user
had made one that only Tessera had. The guide then says to stop the nodes.

**Found by.** The review of 89b5310.

**Cause.** The migration keeps a count of its own, which a large estate serves from memory. `--recount` did not reach it, and
`counted_at` was the time of another count.

**Fix.** `--recount` reaches it, and `counted_at` is the older of the two times. While the migration is paused, a count of no
switched repositories is never reused, so the check is true without the flag too. The guide now closes the gateways before the
second look.

**Test.** `the_count_that_permits_backing_out_is_never_an_old_one`.

**Cost.** While a migration is paused before its first switch, each `status` reads every repository's record, and so does an open
dashboard.
