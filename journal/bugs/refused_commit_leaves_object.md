# A refused commit can leave an object behind (open)

**How it showed.** Before the switch, a commit named as a large file bytes that the repository had only inline, and was then refused. `lfs-files` listed them as an object afterwards. Nothing is lost.

**Found by.** A tester of the fixes, with a random checker.

**Cause.** `send_commit` gives the legacy hub a large file that it lacks, even one whose root is inline, and the second try can still be refused.

**Fix.** None has been tried. Such a commit could be told that its file has not been uploaded.

**Test.** `lab/scenarios/known-issues/wrong/refused_commit_leaves_object.py`, which is expected to fail.

**Cost.** None.
