# A prune by days took what a branch had before a merge

**Found by:** a test of git with real processes.

**How it showed:** After the merge of a branch that was ten days old, `--keep-days 7` purged the weights that `main` had just had.

**Cause:** As in [the push of several commits](prune_by_days_takes_what_main_had_until_a_git_push.md). A merge's `parent` is the next commit in the log, and need not be where the branch stood.

**Fix:** The same.

**Test:** `the_head_that_a_push_leaves_is_kept_although_all_that_follow_it_came_long_ago` in `crates/catalog/tests/catalog/outdated.rs`.
