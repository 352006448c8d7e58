# A search omitted a new repository

**Found by:** a review of the causes of other bugs, confirmed with real processes.

**How it showed:** Among 2,100 repositories, a search and a sorted list lacked one that had just been made, or had just had a commit.

**Cause:** They asked only the owners that a cached list named, at their old places.

**Fix:** A creation, a change of visibility and a move of a branch rewrite a mark in their partition (`catalog/src/list_changes.rs`). Each listing reads the marks, and again the partitions that have changed. Requests that arrive together share that.

**Test:** `a_listing_among_many_repositories_reads_few_and_shows_only_what_is_current` in `lab/scenarios/tests/migration/growth.rs`.

**Rejected:** reading everything for each request, which was an earlier bug. A log of changes by time would read less on a busy store, but rests on clocks and must be cleaned. The engines' own stamps change with every upload.

**Costs:** one more small write in each commit. A listing scans one thin table, and reads about a hundred repositories for each changed partition among 400,000. Neither was timed.

**What remains:** a commit to a repository that has not switched moves it only when the list is next read whole, since the legacy hub decides its date.
