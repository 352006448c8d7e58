# A push takes a hidden commit with its title and its new files for its own (open)

**How it showed.** A stale replica of the legacy hub hid a commit with the push's title. That commit had the one file that the stale parent lacked, and changed another of the push's files.
After one 503 the push exited with 0, and the branch had the wrong version of that other file. 89b5310 does the same.

**Found by.** A tester of [the fix for its sibling](returning_push_takes_a_hidden_commit.md).

**Cause.** An unanswered commit is known by its parent, its title and the files that it sent.

**Fix.** None has been tried. To compare all of the push's files would close this case, but not one with two hidden commits. To leave every such match in doubt before the switch would close both.
Until then, give each push a message of its own.

**Test.** `lab/scenarios/known-issues/wrong/partial_push_takes_a_hidden_commit.py`, which is expected to fail.

**Cost.** None.
