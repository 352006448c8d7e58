# A commit that had given up its condition could take the place of a folder

This is what remained of [a wider bug](racing_push_deletes_a_folder.md).

**How it showed.** That fix gave every forwarded commit a `parentCommit`, and so refused honest work. With 200 ms to the hub, 75 of 250 writers
of one branch on three gateways got a 503 after two minutes. So did a commit of 3,000 files beside one writer of small ones, and every commit
while the hub showed a stale head. So a commit that had lost for ten seconds was sent without a condition. On a git hub it then replaced a
clashing file or folder that a rival had made after its last look.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub's only condition is on the whole branch. So a commit loses to any other, and not only to one that is in its way.

**Fix.** A commit now always keeps its condition, and each cause of starving has its own cure.

- The gateways take turns at a branch, through one record (`hub/src/forwarded/queue.rs`). A commit joins once it has lost a race, or if others are
  waiting. A turn lasts ten seconds, or three times as long as the commit's slowest attempt. Each hands its commit on as the next one's likely head.
  The queue only spares work, so no promise rests on its timers.
- If the list of refs and the branch itself both show a head that the hub has refused, the head is taken from the branch's log. Such a hub is not
  believed on one route that nothing is in the way, so the whole tree is listed too.

The look at a folder also took its commit from the hub's answer about a revision, which may be stale. It now lists the very head that it checks.

Claims on paths would have let commits that cannot clash go at once, with no condition. They were not built: they know nothing of direct pushes,
and the claim of a dead gateway could end only by a clock, while its commit may land at any time. [Direct pushes can now starve a commit](direct_pushes_starve_a_commit.md).

**Test.** `a_commit_keeps_its_condition_however_many_races_it_has_lost`, `a_commit_that_loses_every_race_replaces_no_folder_that_it_has_not_seen`,
`a_commit_that_loses_every_race_lands_unless_something_is_in_its_way` and `a_commit_that_loses_every_race_lands_if_it_deletes_what_is_in_its_way`.
The third used to wait for the last looks of a commit without a condition. Now it demands the 400 while the hub still lies. `queue.rs` has the tests of turns.

**Cost.** A new table, `branch-queue`, and one more read for each forwarded commit. A contested branch takes one commit in two round trips to the hub,
so a crowd of writers is much slower than it was, and one that has waited five minutes for a turn gets a 503. Every commit in the last column
succeeded. Each case was run once, on a busy machine, and all but the first column are of debug builds.

| The longest commit, with 200 ms to the hub | With no condition | With one, and no turns among gateways | With one for ten seconds | Now |
|---|---|---|---|---|
| 50 writers on three gateways | 1.2 s | 33 s | 14 s | 26 s |
| 250 writers on three gateways | 3.5 s | a 503 | 19 s | 130 s |
| 3,000 files beside small commits | 3.6 s | a 503 | 16 s | 6.3 s |
