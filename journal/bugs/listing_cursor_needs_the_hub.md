# A listing of repositories cannot go on once the legacy hub is off (open)

**How it showed.** A client got the first page of `GET /api/models` before `migrate verify` passed, and asked for the next after the legacy hub had been turned off. That request was held for two minutes and got a 503.
A node without `--legacy` answered 400, and told it to list again from the start, which works.

**Found by.** A tester of the migration's end.

**Cause.** Until that verdict, a cursor is a place in the legacy hub's own list.

**Fix.** None has been tried. The catalog does not know the hub's order, so it cannot go on from that place without repeating or omitting repositories.

**Test.** `lab/scenarios/known-issues/stuck/listing_cursor_needs_the_hub.py`, which is expected to fail.

**Cost.** None.
