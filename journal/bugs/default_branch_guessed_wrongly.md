# Of two branches at one commit, the wrong one became the default

**How it showed.** A repository's default was `trunk`, and `backup` stood at the same commit. After the switch, a request that named no
revision showed `backup`.

**Found by.** The review of 89b5310.

**Cause.** The API gives only the default branch's commit. Of several branches at it, the switch took `main`, then `master`, then the first
by name.

**Fix.** It now asks git's own transport, whose first line names the branch. If the hub twice refuses that, `main` is believed unless
`master` is among them. Any other doubt is the obstacle `default-branch`, which a commit to the default branch clears, and which can be
waived.

On a hub without git's transport, a default such as `trunk` beside a `main` at the same commit is still taken for `main`. No route that only
reads tells that from a new branch beside `main`, and blocking both would block every repository that has just been given a branch.
`known-issues/wrong/default_branch_without_git.py` shows it, and is expected to fail.

**Test.** `git_is_asked_which_of_two_branches_is_the_default`, `one_false_refusal_by_git_does_not_make_main_the_default` and
`without_git_a_doubt_blocks_the_switch_until_a_commit_settles_it`, in
`lab/scenarios/tests/migration/default_branch.rs`.

**Cost.** One or two more requests under the seal, only where branches stand together at the default commit. This was not measured. Repositories
that have switched keep the guess that was made.
