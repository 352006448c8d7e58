# A listing ignored its conditions

**How it showed.** `list_models(filter="scratch")` gave every model, and a clean-up deleted them all. `sort` was ignored
too.

**Found by.** The review of 89b5310.

**Cause.** The gateway read `author` and the first `search`, and skipped the rest.

**Fix.** A listing honours every `search`, `gated`, and `sort` by either date. It refuses any other condition, and an
order by downloads or likes, which Tessera does not count. A repository is no longer described with an empty `tags`,
with `disabled`, or with a date that the legacy hub did not give.

**Test.** `a_listing_is_filtered_and_sorted_as_asked_or_else_refused`.

**Cost.** Each page of a sorted listing reads all the repositories of its `author`, or of the store if it has none. It
was not measured. A caller that sends `filter` or `sort=downloads` now gets a 400.
