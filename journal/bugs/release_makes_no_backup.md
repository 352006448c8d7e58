# A store that came from a scheduled backup made none at its release

**How it showed.** For up to ten minutes, `backup fetch` gave a backup of the store that had been replaced.

**Found by.** A test of the operator's tools.

**Cause.** A scheduled backup holds its own attempt as running. The restored store took that for the lease of one of its workers.

**Fix.** A takeover clears the date of an attempt that has not succeeded, and such an attempt counts as inherited.

**Test.** `a_store_that_comes_from_a_scheduled_backup_makes_one_at_its_release`.

**Cost.** None.
