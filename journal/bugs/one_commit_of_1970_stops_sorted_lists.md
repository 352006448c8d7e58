# One commit of 1970 stopped sorted lists

**Found by:** a review of the causes of other bugs, confirmed with real processes.

**How it showed:** After one push that was dated 0, everybody's list by `lastModified` got a 409. One that was dated 2099 led the list for good.

**Cause:** Zero stood for a date that the legacy hub had not given, and any other date was believed.

**Fix:** A pushed head's date lies between the first millisecond and its arrival, and a legacy hub's 1970 is no longer zero. An older head from the future counts as of its repository's creation. A switched repository with no date goes last. [Arrivals](../arrivals.md) has the design and its costs.

**Test:** `no_date_stops_a_sorted_list_or_stays_at_its_top` in `lab/scenarios/tests/migration/git_dates.rs`.
