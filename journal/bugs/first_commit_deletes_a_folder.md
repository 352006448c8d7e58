# The first commit of an empty repository can take the place of a folder

This bug is open for a rival that bypasses the gateways, and for a write that outstays its turn.

**How it showed.** A git hub made a repository with no commit. Two first commits went through gateways at once, one of `runs` and one of `runs/a`.
Both succeeded, and the later one replaced the other's file, which stayed in the history.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub's only condition names a head, and an empty repository has none.

**Fix.** All first writes through gateways take [turns](starved_push_deletes_a_folder.md), git's too, and a commit looks again when it has one. What is left is a rival that
is pushed directly, or that comes after the commit has stalled for its whole turn of ten seconds. No look can see either.

An empty commit before the real one gave that a head to name. It is now made only for private bytes, since it [stayed when the real one was refused](refused_first_commit_leaves_a_commit.md).

**Test.** `a_first_push_waits_for_a_first_commit_that_is_on_its_way` and `of_the_first_commits_of_an_empty_repository_only_one_goes_without_a_condition`.
`lab/scenarios/known-issues/lost/first_commit_deletes_a_folder.py` shows what is left, and is expected to fail.
