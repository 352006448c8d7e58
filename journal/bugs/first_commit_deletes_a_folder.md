# The first commit of an empty repository can take the place of a folder

This bug is open, but narrower than it was.

**How it showed.** A git hub made a repository with no commit. Two first commits went through gateways at once, one of `runs` and one of `runs/a`.
Both succeeded, and the later one replaced the other's file, which stayed in the history.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub's only condition names a head, and an empty repository has none.

**Fix.** Such a commit now always waits for [a turn](starved_push_deletes_a_folder.md), and looks again when it has one. What is left is a rival that
is pushed directly, or that comes after the commit has stalled for its whole turn of ten seconds. No look can see either. An empty commit could go first
and give the other a head, as it does for private bytes. But then every such repository would have a commit that nobody made, which
`a_repository_with_no_commit_takes_its_first_before_or_after_the_switch` forbids.

**Test.** `of_the_first_commits_of_an_empty_repository_only_one_goes_without_a_condition`.
`lab/scenarios/known-issues/lost/first_commit_deletes_a_folder.py` is expected to fail.

**Cost.** A repository's first commit makes two more writes to the metadata, and looks for its branch twice. It was not measured.
