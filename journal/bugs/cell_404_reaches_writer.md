# A cell's 404 for a write reached the user as a 404

**How it showed.** An S3 endpoint answered a PUT with 404, as a proxy may while it has no route. An upload and a commit both got a 404 at once, which
no client retries.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Every 404 without the code `NoSuchBucket` was read as "there is no such object", whatever the request.

**Fix.** A write looks for no object, so its 404 is an outage like any other (`objects/src/s3.rs`). It goes to the standby endpoint, is tried again,
and ends as a 503. `NoSuchBucket` still means a wrong setting.

**Test.** `a_cells_404_for_a_write_is_not_passed_on_to_users`.

**Cost.** Such a write is held before it fails, as in any outage of its cell.
