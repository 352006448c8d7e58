# Commits without a pause starve the purge of bytes that a branch has in both forms (open)

**How it showed.** Before the switch, a branch had the same bytes inline and as a large file. Four writers committed to other branches, and the legacy hub took 20 ms for a request.
The purge of those bytes got a 503 after two minutes. With one writer, or after the switch, it succeeded.

**Found by.** A tester of the fix for [twins by deletion](purge_misses_twin_by_deletion.md), which caused it.

**Cause.** Such a purge searches again after any commit to its repository.

**Fix.** None has been tried. It could search again only after a commit to a branch that has the twin. That fix stays, since the bug before it lost a file. Pause the writers, or delete both files first.

**Test.** `lab/scenarios/known-issues/stuck/commits_starve_a_twins_purge.py`, which is expected to fail.

**Cost.** None.
