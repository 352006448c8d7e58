# A signed URL served a purged file after a restore

**Found by.** A tester's script, which restored a backup from before the first order to switch.

**How it showed.** A URL that the legacy hub had signed gave a file that had been purged since.

**Cause.** Gateways refuse such URLs from the first order to switch, and the restore forgot that order.

**Fix.** They also refuse them after any restore.

**Test.** `a_url_from_the_hub_itself_stays_ended_after_a_restore_from_before_the_switch`.
