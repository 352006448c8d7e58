# A shallow clone could not fetch a merged branch

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** After `git clone --shallow-since`, `--unshallow`, `--deepen` and a fetch of a merged branch all failed. The fix of `--unshallow` had brought that in.

**Cause:** The search for a history's ends goes on through the newer parent of a merge that is itself an end. The client was told of the ends there, but was not sent them, and later claimed to have them.

**Fix:** A client is told only of the ends that it gets.

**Test:** `a_clone_that_ends_at_a_merge_can_fetch_what_lies_behind_it` in `lab/scenarios/tests/migration/git_served.rs`.
