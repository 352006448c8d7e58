# Commits without a pause starved the purge of bytes that a branch has in both forms (partly open)

**How it showed.** Before the switch, a branch had the same bytes inline and as a large file. Four writers committed to other branches, and the legacy hub took 20 ms for a request.
The purge of those bytes got a 503 after two minutes. With one writer, or after the switch, it succeeded.

**Found by.** A tester of the fix for [twins by deletion](purge_misses_twin_by_deletion.md), which caused it.

**Cause.** Such a purge searched again after any commit to its repository.

**Fix.** Before the switch, it searches again only after a commit that names the large file's path, or one of its folders. To go by branches would not have been enough, since most branches have
what `main` has. Paths fall into 256 groups with one record each, so that both a commit and a purge fit in a transaction (`catalog/src/changed_paths.rs`).

**What remains.** A commit to another path of the same group, or to that path on another branch, still counts, and a commit of some hundred files is likely to have one. It now counts from when it is sent, so a single writer of such commits
can be enough. A tester of the fix starved a purge with two writers of 300 files each, which did not happen before it. Pause the writers, or delete both files first.

**Test.** `a_twins_purge_is_not_held_up_by_commits_to_other_paths`. `known-issues/stuck/wide_commits_starve_a_twins_purge.py` shows what remains, and is expected to fail.

**Cost.** That of [the fix for twins by deletion](purge_misses_twin_by_deletion.md). A forwarded commit no longer rewrites the record on which the first form of that fix relied.
So a purge on a node of that form, beside a commit on a newer one, can take a twin again, as a tester showed with dd5d9dd. No release had that form, and earlier ones have the bug anyway.

**Closed.** [A purge now waits for the switch](../purge-after-the-switch.md), and that script has gone.
