# Direct pushes can keep a forwarded commit from its branch

This bug is open. It is the price of [losing no folder](starved_push_deletes_a_folder.md).

**How it showed.** A direct push landed on the legacy hub just before each attempt of a commit through a gateway, and that commit never landed.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub's only condition is on the whole branch, and a direct push takes no turn. A commit needs its branch to stand still for three
round trips, and for one more for each further 500 paths. It is refused with a 503 after two minutes, and so it is if three routes all show a stale head.

**Fix.** None is possible that loses nothing. Without the condition, the push that lands just before the commit may be the one that makes a folder
where it puts a file, and no look can see that push. The bug ends when direct pushes do, which `migrate start` asks for.

**Test.** `lab/scenarios/known-issues/stuck/direct_pushes_starve_a_commit.py`, which is expected to fail.

**Cost.** None.
