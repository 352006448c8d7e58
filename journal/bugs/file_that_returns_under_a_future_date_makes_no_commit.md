# A file that returned under a future date made no commit

**Found by:** a review of the causes of other bugs, confirmed with real processes.

**How it showed:** Purged weights were uploaded again under a head that was dated ahead. No commit was made, so a reader's cached listing went on lacking them.

**Cause:** `may_have_returned` compared the root's date with the head's, which git's client had chosen.

**Fix:** It takes the earlier of the head's date and its arrival. [Arrivals](../arrivals.md) has the design and its costs.

**Test:** `a_file_that_returns_makes_a_commit_under_a_head_from_the_future` in `lab/scenarios/tests/migration/git_dates.rs`.
