# A late attempt of a push undid the next push

**How it showed.** A balancer held an attempt, which then landed over a later push that had been acknowledged.

**Found by.** A tester who attacked the fix of [`busy_branch_starves_a_push`](busy_branch_starves_a_push.md).

**Cause.** That fix sent a last attempt with no parent.

**Fix.** That fix was undone.

**Test.** None, since the code is gone. The tester's script holds without it.

**Cost.** The first bug is open again.
