# The first commit of an empty repository can take the place of a folder

This bug is open on a hub that refuses empty commits, and after `migrate start` for a commit that outstays its turn.

**How it showed.** A git hub made a repository with no commit. Two first commits went through gateways at once, one of `runs` and one of `runs/a`.
Both succeeded, and the later one replaced the other's file, which stayed in the history.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub's only condition names a head, and an empty repository has none.

**Fix.** Until `migrate start`, the gateway first makes an empty commit, which can replace nothing, and the real one then has a head to name.
From the start on nobody may bypass the gateways, so it is enough that all first writes take [turns](starved_push_deletes_a_folder.md), git's too, and that a commit looks again when it has one.

For a while only turns were used, since the empty commit [stays if the real one is refused](refused_first_commit_leaves_a_commit.md). That brought the loss back for a direct push, which no turn holds.
Before the start one of the two harms must stay, since a parent is the hub's only condition. A forced push mends the stray commit, and its owner is told of the refusal. Nobody is told of the folder. So the empty commit came back.
To look afterwards and commit a repair was weighed too: a reader sees the folder missing in between, a crash leaves it missing, and the API cannot put links or modes back.

**Test.** `a_first_commit_does_not_replace_a_folder_that_is_pushed_meanwhile`, `a_first_push_waits_for_a_first_commit_that_is_on_its_way` and `of_the_first_commits_of_an_empty_repository_only_one_goes_without_a_condition`.
`lab/scenarios/known-issues/lost/first_commit_deletes_a_folder.py` shows what is left, and is expected to fail.
