# Without git, a default branch beside `main` lost its place

**How it showed.** A hub had no git transport, and a repository's default branch `trunk` stood at the same commit as `main`. After the switch, `main` was the default.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [The API gives only the default branch's commit](default_branch_guessed_wrongly.md), and never its name. No read tells the two cases apart, and the only writes that do are a commit and a deletion, which change the hub for good. So `main` was assumed.

**Fix.** That guess is deleted, by [the rule](../stating-what-is-unseen.md): the switch is blocked by `default-branch`, as for any other tie. `tessera default-branch` corrects a waived guess after the switch.

**Test.** `without_git_a_doubt_blocks_the_switch_until_a_commit_settles_it` and `a_default_branch_that_the_hub_cannot_name_is_set_after_the_switch`.

**Cost.** On such a hub, every repository with a branch at the default's commit waits for a commit or a waiver. One waiver can cover them all.
