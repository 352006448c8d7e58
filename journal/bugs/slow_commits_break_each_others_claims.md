# Two slow commits made each other lose

**How it showed.** In a test with a slow engine, two commits to one branch took about 45 and 65 s for an attempt. One gave up after 32 attempts, and the other landed only then.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A commit was made on condition that its [claim](large_commit_starves.md) still stood. The second broke each claim after 20 s, so the first lost and claimed again, just in time to make the second lose.

**Fix.** A commit that has a claim reads it again before its last transaction. If it has been broken, and nobody else has one, the commit goes ahead (`catalog/src/commit_priority.rs`, `models/claim.pml`).

**Test.** `two_commits_that_outlast_each_others_claims_both_land`.

**Cost.** One more read for a commit that has a claim.
