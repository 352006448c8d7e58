# Replacing a folder deleted its unchanged files

**How it showed.** A script committed `CommitOperationDelete("ckpt/")` and an addition for each file. The commit succeeded, and the files that had not changed were gone.

**Found by.** The review of 89b5310.

**Cause.** Preupload gives the `oid` at each path. After 1.8 and before 2.9, huggingface_hub then leaves out each addition that has that `oid`, even if the same commit deletes it.
Preupload is not told of the deletions, and the commit is not told of what was left out.

**Fix.** Those releases are given no `oid`, and so send every file (`gateway/src/api/commit.rs`). They used it to avoid empty commits, so the hub now does that for them:
if a branch has all that a commit adds, and it deletes nothing, the answer is the branch's head (`hub/src/idempotency.rs`). A damaged or purged file counts as missing.
At first this went back to 0.24. But until 1.8 the library sends all files or none, and so loses nothing: it only had to send an unchanged folder again. Before the switch it [still does](stale_preupload_skips_a_commit.md).

**Copies.** Those releases also leave out a `CommitOperationCopy` whose source is the same as its destination. They learn that from `paths-info`, whose `oid` is the
`blob_id` that `get_paths_info` and `HfFileSystem` give their users, so it cannot be withheld. Such a commit sends two `paths-info` and then only the deletion. A script that calls `get_paths_info` for
those two revisions, and then deletes the folder, sends the same, and must have it deleted. We recorded both with release 1.23, and their three requests
were the same in every byte but those of the random trace id and of the commit's id. So both are refused (`gateway/src/compat/self_copies.rs`): a cookie notes a file that two answers in a row have shown alike, and for ten seconds or until the next commit,
its folder's deletion, [or its own](rollback_by_file_names_loses_unchanged_files.md), gets a 412 unless the commit puts that file too. Moving a folder, in one commit or two, is not refused.

**What remains.** The cookie notes one file, of a sample of 16. So the copy is still lost if other files of the commit hide it, if another thread's answer comes in between, or if its source is another path with the same bytes. The file stays in the history.

**Test.** `a_replaced_folder_keeps_its_unchanged_files`, `an_older_release_need_not_send_an_unchanged_folder` and `an_upload_that_changes_nothing_makes_no_commit` in `lab/scenarios/tests/clients/repeats.rs`.
`a_replaced_folder_keeps_a_file_that_is_copied_onto_itself` was expected to fail, and now accepts that refusal. `known_issue_a_replaced_folder_loses_an_unchanged_copy_from_another_path` shows what remains.

**Cost.** Those releases send unchanged inline files again, and they count towards a commit's limits. Unchanged large files are named and not sent, as before. Each of their commits
first reads the branch's head and its own paths, which before the switch are two more requests to the legacy hub, and
[four if nothing changes](stale_replica_calls_commit_unchanged.md). Not measured.
