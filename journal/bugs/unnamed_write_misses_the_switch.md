# A write that names no repository is acknowledged after its switch

**How it showed.** A merge by a discussion's number alone was passed on and acknowledged. Its commit was only on the legacy hub, until `verify` gave it a branch of its own. That breaks P3 and P6.

**Found by.** A reading of the documents, which stated it as a limit.

**Cause.** Nothing in the request says which repository it means.

**Fix.** The first fix listed the refs of the 50 last modified repositories of each kind, before the write and after. It missed any other repository, and a side branch whose list was stale.
From `migrate start`, a gateway now passes [only what is listed](../only-what-is-listed.md). It reads the start again after the hub's answer, since a write can stall across it.

**Test.** `after_the_start_such_a_write_reaches_the_hub_only_by_a_listed_route` and `a_write_that_names_no_repository_is_not_acknowledged_if_the_start_overtakes_it`. `models/passed.pml` has `BUG_UNLISTED_PASSED` and `BUG_START_NOT_READ_AGAIN`.

**Cost.** The operator lists the other routes that users need. A login no longer costs four listings and up to 200 lists of refs.
