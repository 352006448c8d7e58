# Bugs

Every bug that was found after its code had landed: what it was, how it was found, the fix, and the
test that would now fail without it. Add new ones at the end.

| What was wrong | Found by | Fix | Test |
|---|---|---|---|
| Nodes announced their presence in a table named `node`, which was already the name of the table of the trees' nodes. | The torture run | Presence has a table of its own (ffbc4bd). | `torture` |
| A commit to a repository that was deleted under it got a 404 without the code `RepoNotFound`, by which clients tell it from other 404s. | The torture run, as an unexplained refusal | It has the code (13a4bf8). | `a_commit_overtaken_by_deletion_says_that_the_repository_is_gone` |
| A revision of `..` and a tab climbed the path of a request to the legacy hub, because URL parsers drop tabs. | Review | Tabs no longer reach the URL (13a4bf8). | `no_path_or_revision_steers_the_operators_token_to_another_repository` |
| A forwarded commit that the switch had imported was applied anew if, before its gateway looked, the repository had been deleted and made again. So a file of a deleted repository appeared in the new one. | The simulation | A commit is applied anew only to the incarnation that it was sent to. Otherwise its outcome is reported as unknown. | `a_commit_that_the_switch_saw_is_not_applied_anew_to_a_later_incarnation` |
