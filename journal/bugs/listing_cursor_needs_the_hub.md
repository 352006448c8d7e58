# A listing of repositories cannot go on once the legacy hub is off (open, in a narrower form)

**How it showed.** A client got the first page of `GET /api/models` before `migrate verify` passed, and asked for the next after the legacy hub had been turned off. That request was held for two minutes and got a 503,
as did each retry. A node without `--legacy` answered 400, and told it to list again from the start, which works.

**Found by.** A tester of the migration's end.

**Cause.** Until that verdict, a cursor is a place in the legacy hub's own list.

**Fix.** In part. Once `verify` has passed and the hub answers nothing at all, every node gives that 400 within seconds (`hub/src/forwarded/listing.rs`).

**What remains, and why.** The listing must still begin again. The catalog does not know the hub's order, and a cursor has no room for all that has been shown. So to go on would repeat or omit repositories, which is worse than a refusal.
A record of the hub's order for every repository has not been tried.

**Test.** `a_listing_that_outlives_the_legacy_hub_is_told_to_begin_again` in `lab/scenarios/tests/migration/listings.rs`.
What remains is shown by `lab/scenarios/known-issues/stuck/listing_cursor_needs_the_hub.py`, which is expected to fail.

**Cost.** Such a listing must also begin again if, after `verify`, the hub is silent for only two seconds.
