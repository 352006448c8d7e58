# A second attempt could land after its commit had succeeded

**How it showed.** Two attempts of one commit were delayed, and then the first landed. The commit found its record and succeeded. The record was removed
through another node, and the second attempt brought it back.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The [fence](withdrawn_waiver_comes_back.md) stops an attempt only once a later one has reached the log. A commit that finds its record sends no
later one, and the model left that step out.

**Fix.** A commit that finds the record of any attempt but its last first commits nothing, which raises the fence. `models/fence.pml` now has that step.
If the group takes no write at that moment, the commit still succeeds, and the process's next write there raises it.

**Test.** `a_commit_whose_first_attempt_lands_late_leaves_no_second_one_on_its_way`.

**Cost.** One more request, after two unknown outcomes in a row.
