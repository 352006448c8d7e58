# Without git, a default branch beside `main` loses its place

**Closed.** The guess cannot be avoided, but `tessera default-branch` corrects it after the switch. It is a field of the settings route, so any writer of the repository can use it.
It rewrites the record by whose version nodes cache the default, so there is no new format. A branch's deletion is made on condition of the default that it saw, and the change on condition of the
branch, so the default always exists. Before the switch it is refused, since the hub decides. The test is `a_default_branch_that_the_hub_cannot_name_is_set_after_the_switch`. The rest of this page is from while it was open.

**How it showed.** A hub had no git transport, and a repository's default branch `trunk` stood at the same commit as `main`. After the switch, `main` was the default.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [The API gives only the default branch's commit](default_branch_guessed_wrongly.md), and never its name.

**Fix.** None is possible without harm. Take two repositories with `main` and `trunk` at one commit, one with each default. Every read gives the same answer for both,
since each names a commit. So do the writes that cannot succeed, by which [branches](stale_replica_undoes_early_write.md) and [tags](stale_replica_drops_early_tag.md) are
tested: a new branch with no starting point begins at the same commit in both. Only two writes tell them apart. A commit to one branch changes its history for good. A deletion is refused
for the default branch, but deletes the other, and Tessera never deletes anything on the hub. After the switch the hub's refs no longer move, so nothing can be learnt later.

What is left is to block both. The second is any repository that has been given a branch and no commit since, so on such a hub ordinary repositories would wait for the operator,
who could only waive them all and so accept the same guess. No ref or file is lost by that guess.

**Cost.** None.

**Still open.** The script `default_branch_without_git` shows a case that remains, and is expected to fail.
