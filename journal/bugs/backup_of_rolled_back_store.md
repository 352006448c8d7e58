# A backup of a rolled-back store replaced a good one

**How it showed.** The metadata came back from an old snapshot. The node refused it, but the daily backup wrote its records over a
good backup, with that day's date.

**Found by.** The review of 89b5310.

**Cause.** `backup create` opened the metadata alone, and never asked the cells how far it had come.

**Fix.** It opens the store as a node does, on either engine, and copies through that same connection.

**Test.** `a_store_that_has_gone_back_is_not_backed_up`.

**Cost.** A backup needs a cell that answers. After a minute without one it fails, retryably, and leaves the earlier file.
