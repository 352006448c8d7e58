# A commit that had waited long for its turn gave up after five lost races

**How it showed.** 130 writers shared a branch of a hub that took a second for each commit. After two minutes came five direct pushes, and one writer got a 503.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The two minutes for which a commit [races](direct_pushes_starve_a_commit.md) included its wait for a turn.

**Fix.** The two are counted apart (`hub/src/forwarded/patience.rs`). The five minutes of waiting are now for all of a commit's turns together.

**Test.** `a_long_wait_for_a_turn_leaves_a_commit_all_its_time_to_race`. With the fix, all 130 writers succeeded.

**Cost.** A commit that cannot land may now take seven minutes to say so.
