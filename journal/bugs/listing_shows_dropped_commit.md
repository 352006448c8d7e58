# A listing showed a commit that the switch then dropped

**How it showed.** A commit landed on the legacy hub under a seal, after the worker had listed the refs. The list of repositories gave it as
the repository's `sha`. It was then applied anew under another id, and the listed id named nothing.

**Found by.** The review of 89b5310.

**Cause.** The listing read each record after the hub's answer, as the forwarding rule requires, but took a sealed one for a legacy one.

**Fix.** It waits for the outcome of each seal in the page, all at once, as a read does.

**Test.** `a_listing_never_shows_a_commit_that_the_switch_then_drops`.

**Cost.** During a migration, a listing takes as long as the slowest seal in the hub's page, and breaks one that keeps it waiting. This was not measured.
