# A retry after a squash undid a commit

**Found by:** a test of prunes and squashes, with real processes and clients.

**How it showed:** A commit's reply was lost. Someone committed newer weights and squashed, and the retry put the older ones back.

**Cause:** The first try was sought only among the ancestors of the head, and a squash has none.

**Fix:** A squash records the head that it replaces, and the search goes on there. So it does at the head that the last forced push has taken from the branch, which costs such a commit one more read.

**Test:** `a_retry_undoes_no_push_that_bears_an_old_date_and_none_behind_a_squash` in `lab/scenarios/tests/migration/git_dates.rs`.
