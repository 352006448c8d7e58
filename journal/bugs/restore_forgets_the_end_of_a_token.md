# A restore forgot the end of a legacy token

**Found by.** A lead from a test of backups.

**How it showed.** The hub stated a token's end after the backup. With the hub off, the restored token never ended.

**Cause.** The log of legacy rights had no ends.

**Fix.** It has them.

**Test.** `a_restore_keeps_an_end_that_the_hub_has_stated_since_the_backup`.
