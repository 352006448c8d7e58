# A prune by days took what `main` had until a push

**Found by:** a test of git with real processes.

**How it showed:** After one push of two commits, the first of them ten days old, `--keep-days 7` purged the weights that `main` had served a second before.

**Cause:** A push recorded the head that it left only if it was forced or its new head looked old. The prune counted on keeping the parent of each commit with a recent date, and git's client chooses that date.

**Fix:** Every push and import records the head that it leaves, and a commit is as old as its arrival. [Arrivals](../arrivals.md) has the design and its costs.

**Test:** `the_head_that_a_push_leaves_is_kept_although_all_that_follow_it_came_long_ago` and `a_commit_is_as_old_as_its_arrival_or_else_as_the_upgrade` in `crates/catalog/tests/catalog/outdated.rs`.
