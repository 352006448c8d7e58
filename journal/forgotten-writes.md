# Writes that a restore forgets, and the legacy hub keeps

After a restore, a ref may differ from its record because a forgotten write changed it, or because the hub has gone back. The hub looks the same in both cases.

| Option | Outcome |
|---|---|
| Block whenever they differ | [Blocks an honest hub](bugs/restore_forgets_remade_branch.md). |
| Believe the hub, and judge by where the ref stands | Was in use. It [let deletions be undone](bugs/takeover_undoes_a_deletion.md), and still blocked a tag that was moved back. |
| Log each change in the cells before it is sent | Not built. A refused write would have to take its entry back, and no tag could be made without a cell. |
| Log it once it may have landed, before it is answered | Chosen (`hub-takeover/src/authority/lasting_log.rs`). A missing entry mostly costs only a waiver, so no creation fails for it. |

An entry names the key of its record. It counts as forgotten if the metadata lacks that, and explains only records of its own epoch or an earlier one. No clock is compared.

That was wrong for a write that drops a commit, such as a forced push: nothing else leads to that commit, so a restore lost it. Such a write now gets a 503 if no cell takes its entry within 20 s,
and its gateway goes on trying. The test is `a_forced_push_is_acknowledged_only_once_a_cell_has_logged_what_it_dropped`.

**Cost.** Between `migrate start` and the switch, each creation or deletion of a ref writes an empty object to the cells, which stays. The write waits for the first cell, for four seconds at most. Commits write none. Not measured.

**A wrong guess.** We had thought that the torture run forbids a stricter rule. But it stops its nodes before each backup, so its restores forget no recorded write.
