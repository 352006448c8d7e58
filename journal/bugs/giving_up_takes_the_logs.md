# Giving up silent disks could cost the logs without a warning

**Found by.** A tester who stopped three of the five disks that keep the logs.

**How it showed.** `disks give-up` accepted two of them. They came back whole, got new ids, and so no longer had the logs. No node could start until `take-over --lost-cell`.

**Cause.** The order asked only whether each volume had another holder.

**Fix.** While three places are silent, giving one up takes `--lose-data`.

**Test.** `a_disk_that_the_logs_cannot_spare_is_given_up_only_on_a_further_word` in `crates/repair/tests`.
