# `backup create` did not say what it had waited for

**How it showed.** With the checkpoint in its one S3 cell damaged, `backup create` waited a minute and then said only to try again, which
could never help.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The command gave up on a loop that reports each cause only to a node's log.

**Fix.** Its error ends with the last cause, which here names the objects to remove.

**Test.** `a_backup_that_a_damaged_checkpoint_stops_says_what_to_remove`.

**Cost.** None.
