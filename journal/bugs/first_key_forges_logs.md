# The disks' first key could forge a backup, and have volumes erased

**Found by** a reading of [the second key's page](../own-disks-holes.md).

**How it showed.** A caller with only the first key could add a backup of his own making, or give a later version of a true one's part to a place that lacked it, from where it spread.
With etcd, which every gateway can write, he could also order volumes erased.

**Fix.** A shelf takes no write of a backup without the second key (`objects/src/protection.rs`). Only workers make backups, and they have it. Erasures have [their own page](disk_obeys_a_clone.md).

**Test.** `the_first_key_adds_to_logs_but_not_to_backups_and_takes_nothing_from_them`, which had asserted the opposite.

**Cost.** A gateway that reads a backup's entry no longer passes it on to a place that lacks it. The worker's sweep does.

**Left.** The first key can still add false entries to the logs of purges, blocks and revocations, and spread a later version of one from a place that missed it.
Signing cannot end that. Every gateway writes those entries before it acknowledges, so it must be able to make a true one, and then it can make a false one.
We weighed letting the bytes on three places outrank a later version. That fails whenever one of the three is away, and leaves new entries, which can do more.
