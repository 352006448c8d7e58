# The library's retry undid a push with an old date

**Found by:** a test of git with real processes.

**How it showed:** A commit's reply was lost, and a commit that was dated an hour ago was pushed over it. The retry landed again, and took the pushed change out.

**Cause:** The search for a first try ended at the first commit that was dated over 15 minutes ago.

**Fix:** It goes by arrivals, and follows every line of a merge. [Arrivals](../arrivals.md) has the design and its costs.

**Test:** `a_retry_undoes_no_push_that_bears_an_old_date_and_none_behind_a_squash` in `lab/scenarios/tests/migration/git_dates.rs`.
